#include "disk/rig.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/check.h"

namespace tenure::disk {

Bytes read_file(const fs::path& path) {
  Bytes bytes(fs::file_size(path), '\0');
  std::ifstream(path).read(bytes.data(), bytes.size());
  return bytes;
}

void write_file(const fs::path& path, ByteView bytes) { std::ofstream(path) << bytes; }

void flip(const fs::path& path, uint64_t offset) {
  std::fstream file(path);
  const int byte = file.seekg(offset).get();
  TENURE_CHECK(file.seekp(offset).put(static_cast<char>(byte ^ (1 << offset % 8))).good());
}

Rig::Rig() {
  std::string pattern = fs::temp_directory_path() / "tenure-disk-XXXXXX";
  scratch = mkdtemp(pattern.data());
  // As a daemon's, the witness lies in a folder that its user owns.
  const fs::path ram = "/dev/shm" / scratch.filename();
  fs::create_directory(ram);
  site = {PodId(1), ServerId(2), scratch / "memory", ram / "witness"};
  progress = new (mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE,
                       MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Progress{};
  const memory::Write first[] = {{{kSpace, Region::kBuffer0}, "first record"},
                                 {{kSpace, Region::kLog}, "first entry"}};
  TENURE_CHECK(format(site, kFormatted, first));
  for (const memory::Write& write : first) model.write(write.to, write.data);
}

Rig::~Rig() {
  stop();
  before_sync = nullptr;
  BadDisk::mend();
  munmap(progress, sizeof(Progress));
  fs::remove_all(scratch);
  fs::remove_all("/dev/shm" / scratch.filename());
}

void Rig::open(Durability durability) {
  stop();
  auto opened = FileStore::open(site, durability, [this] {
    const std::lock_guard lock(mutex_);
    woken_.notify_all();
  });
  if (!opened) throw std::runtime_error(opened.error());
  store = std::move(*opened);
}

Origin Rig::restart() {
  open();
  return store->found();
}

void Rig::await(const std::function<bool()>& condition) {
  std::unique_lock lock(mutex_);
  woken_.wait(lock, condition);
}

void Rig::await_sync() {
  store->sync();
  await([&] { return store->synced() == store->written() || store->failing(); });
}

Access Rig::change(memory::Store& target, uint64_t step) const {
  Random random(step);
  const Space space(random.below(3));
  const auto region = static_cast<Region>(random.below(3));
  // A log grows, with holes, and now and then an old part of it is written again.
  const uint64_t frontier = step * most_change_bytes / 16;
  const bool appends = region == Region::kLog && random.chance(0.9);
  const uint64_t offset =
      appends ? frontier : random.below(region == Region::kLog ? frontier : 4 * most_change_bytes);
  const bool of_key = random.chance(0.05);
  const Bytes data(1 + random.below(1 + random.below(most_change_bytes)), 1 + step % 255);
  for (;; std::this_thread::yield()) {
    const Access access = of_key ? target.raise_key(space, {step, 1, step / 2})
                                 : target.write({space, region, offset}, data);
    if (access != Access::kBusy) return access;
  }
}

void Rig::work(uint64_t count) {
  for (; count > 0; --count, ++steps) {
    ASSERT_EQ(change(*store, steps), Access::kDone) << store->trouble();
    ASSERT_EQ(change(model, steps), Access::kDone);
  }
}

Bytes Rig::read(Address from, uint64_t length) {
  Bytes bytes(length, '?');
  for (uint64_t done = 0; done < length;) {
    const std::span piece =
        std::span(bytes).subspan(done, std::min<uint64_t>(length - done, 65536));
    const Access access = store->read({from.space, from.region, from.offset + done}, piece);
    if (access == Access::kUnreadable || access == Access::kUnreachable) return "the read failed";
    if (access == Access::kDone) done += piece.size();
  }
  return bytes;
}

testing::AssertionResult Rig::matches_model() {
  for (const Space space : model.list_spaces()) {
    if (store->highest_key(space) != model.highest_key(space)) {
      return testing::AssertionFailure() << "the key of space " << space.value << " differs";
    }
    for (const Region region : {Region::kBuffer0, Region::kBuffer1, Region::kLog}) {
      if (read({space, region}, store->size(space, region)) == model.view(space, region)) continue;
      return testing::AssertionFailure() << "region " << static_cast<int>(region) << " of space "
                                         << space.value << " differs after " << steps << " changes";
    }
  }
  return testing::AssertionSuccess();
}

pid_t Rig::fork_host(Durability durability, uint64_t end_step) {
  stop();
  progress->begun = std::max<uint64_t>(progress->begun, steps);
  progress->acknowledged = steps;
  if (const pid_t child = fork(); child != 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  try {
    open(durability);
  } catch (const std::runtime_error&) {
    _exit(1);
  }
  for (uint64_t step = steps; step < end_step;) {
    // A child before this one may have got further, without acknowledging.
    progress->begun = std::max<uint64_t>(progress->begun, step + 1);
    TENURE_CHECK(change(*store, step++) == Access::kDone);
    if (durability == Durability::kDisk) {
      if (step % 16 != 0 && step != end_step) continue;
      await_sync();
      TENURE_CHECK(!store->failing());
    }
    progress->acknowledged = step;
  }
  raise(SIGKILL);
  _exit(1);
}

void Rig::reap(pid_t child) {
  int status = 0;
  waitpid(child, &status, 0);
  ASSERT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) << status;
  for (; steps < progress->acknowledged; ++steps) change(model, steps);
}

void Rig::work_and_die(Durability durability, uint64_t count) {
  reap(fork_host(durability, steps + count));
}

void Rig::work_and_kill(Durability durability, Duration after) {
  const pid_t child = fork_host(durability, steps + 20'000);
  std::this_thread::sleep_for(after);
  kill(child, SIGKILL);
  reap(child);
}

void Rig::take_copy() {
  fs::remove_all(scratch / "copy");
  fs::copy(site.dir, scratch / "copy");
}

void Rig::restore_copy() {
  stop();
  fs::remove_all(site.dir);
  fs::copy(scratch / "copy", site.dir);
}

}  // namespace tenure::disk
