#include "server/backup/file.h"

#include <unistd.h>

#include <deque>

#include "server/backup/locks.h"
#include "server/config/pod_file.h"
#include "server/config/release.h"
#include "server/config/secrets.h"

namespace tenure::backup {
namespace {

constexpr ByteView kMagic = "tenure:B";
constexpr uint32_t kFormatVersion = 1;
constexpr uint32_t kOldestOfEntries = 2;  // As releases 0.1.0 to 0.3.0 marked theirs.
constexpr uint64_t kHeadBytes = 16;
constexpr uint64_t kFrameHeadBytes = 12;
constexpr uint64_t kMaxPartBytes = 2 * uint64_t{memory::kMaxOpBytes};
// All files of a chain are open at once. This allows a year of daily ones.
constexpr size_t kLongestChain = 400;

// The entries are as they lay in the memories, so the version of those files counts too.
Bytes make_head() {
  Bytes head(kMagic);
  put_fixed(head, kFormatVersion);
  put_fixed(head, server::this_release().format);
  return head;
}

// Yields the format of the entries.
Result<uint32_t> check_head(const server::Path& path, ByteView head) {
  if (head.size() < kHeadBytes || !head.starts_with(kMagic)) {
    return fail("{} is not a backup; `tenure backup` makes one", path.string());
  }
  Reader in(head.substr(kMagic.size()));
  const auto version = in.fixed<uint32_t>();
  const auto of_entries = in.fixed<uint32_t>();
  const uint32_t newest = server::this_release().format;
  if (version == kFormatVersion && of_entries >= kOldestOfEntries && of_entries <= newest)
    return of_entries;
  return fail(
      "{} has version {}.{}, but this program reads up to {}.{}; use the release that wrote it",
      path.string(), version, of_entries, kFormatVersion, newest);
}

// One file, read a part at a time.
struct Source {
  // Reads as far as its first stretch.
  static Result<Source> open(const server::Path& path) {
    Result<disk::File> file = disk::File::open(path, O_RDONLY);
    if (!file) return tl::unexpected(file.error());
    const Result<uint32_t> version = file->read(0, kHeadBytes).and_then([&](const Bytes& head) {
      return check_head(path, head);
    });
    TENURE_DISK_TRY(version);
    Source source{*std::move(file), *version};
    TENURE_DISK_TRY(source.read_part());
    if (!std::holds_alternative<Opening>(source.part)) return source.damaged();
    source.opening = std::get<Opening>(source.part);
    TENURE_DISK_TRY(source.read_part());
    if (const auto* base = std::get_if<Base>(&source.part)) {
      source.base = *base;
      TENURE_DISK_TRY(source.read_part());
    }
    TENURE_DISK_TRY(source.check_order());
    return source;
  }

  Result<> advance() {
    return read_part().and_then([&] { return check_order(); });
  }

  Result<> read_part() {
    const Result<Bytes> head = file.read(offset, kFrameHeadBytes);
    if (!head) return tl::unexpected(head.error());
    Reader in(*head);
    const auto expected = in.fixed<uint64_t>();
    const uint64_t size = in.fixed<uint32_t>();
    const Result<Bytes> body = file.read(offset + kFrameHeadBytes, std::min(size, kMaxPartBytes));
    if (!body) return tl::unexpected(body.error());

    sum = checksum(*body, sum);
    std::optional<Part> next = in.ok() && sum == expected ? decode<Part>(*body) : std::nullopt;
    const uint64_t end = offset + kFrameHeadBytes + size;
    if (!next || end > file.size()) return damaged();
    part = *std::move(next);
    offset = end;
    return {};
  }

  Result<> check_order() const {
    const bool closes = std::holds_alternative<Closing>(part) && offset == file.size();
    return closes || std::holds_alternative<Stretch>(part) ? Result<>() : damaged();
  }

  // Beyond every group, once it is at its end.
  std::pair<uint64_t, consensus::Position> place() const {
    const auto* stretch = std::get_if<Stretch>(&part);
    if (!stretch) return {UINT64_MAX, {}};
    return {stretch->group.value, stretch->position};
  }

  // Reads the rest of this one file.
  Result<Inventory> take_inventory() {
    Inventory inventory;
    inventory.add(opening);
    for (inventory.add(part); std::holds_alternative<Stretch>(part); inventory.add(part)) {
      TENURE_DISK_TRY(advance());
    }
    return inventory;
  }

  tl::unexpected<std::string> damaged() const {
    return fail("{} is damaged or cut short after byte {}; use another copy", file.path().string(),
                offset);
  }

  tl::unexpected<std::string> is_not_base_of(const Source& next) const {
    return fail("{} is not the backup that {} goes on from; put that one back",
                file.path().string(), next.file.path().string());
  }

  disk::File file;
  uint32_t version = 0;
  uint64_t offset = kHeadBytes;
  uint64_t sum = 0;
  Opening opening;
  std::optional<Base> base;
  Part part;
};

// Where a file goes that a new backup takes the name of, but does not replace.
server::Path kept_name(const server::Path& path, uint64_t checksum) {
  return fmt::format("{}.kept-{:016x}", path.string(), checksum);
}

// A full backup, and then each incremental one that goes on from it.
using Chain = std::deque<Source>;

Result<Chain> open_chain(const server::Path& path) {
  Chain chain;
  for (server::Path next = path;;) {
    Result<Source> source = Source::open(next);
    if (!source && chain.empty()) return tl::unexpected(source.error());
    if (!source)
      return fail("{} needs its base: {}", chain[0].file.path().string(), source.error());
    if (!chain.empty() &&
        (source->file.size() != chain[0].base->bytes || chain.size() == kLongestChain)) {
      return source->is_not_base_of(chain[0]);
    }
    chain.push_front(*std::move(source));
    if (!chain[0].base) return chain;
    next.replace_filename(server::Path(chain[0].base->name).filename());
    std::error_code ignored;
    const server::Path kept = kept_name(next, chain[0].base->checksum);
    if (exists(kept, ignored)) next = kept;
  }
}

Result<> visit_chain(Chain& chain, const std::function<Result<>(Part&)>& visit) {
  Part opening = chain.back().opening;
  TENURE_DISK_TRY(visit(opening));
  for (;;) {
    Source& source = *std::ranges::min_element(chain, {}, &Source::place);
    if (!std::holds_alternative<Stretch>(source.part)) break;
    TENURE_DISK_TRY(visit(source.part));
    TENURE_DISK_TRY(source.advance());
  }
  for (size_t i = 1; i < chain.size(); ++i) {
    if (chain[i - 1].sum != chain[i].base->checksum) return chain[i - 1].is_not_base_of(chain[i]);
  }
  return visit(chain.back().part);
}

Result<Inventory> inventory_of(Chain& chain) {
  Inventory inventory;
  const auto add = [&](Part& part) {
    inventory.add(part);
    return Result<>();
  };
  return visit_chain(chain, add).map([&] { return std::move(inventory); });
}

// Whether `ours` holds all that the backups in a folder do which go on from the one with this
// checksum.
bool includes_successors(const Inventory& ours, const server::Path& folder, uint64_t checksum) {
  std::multimap<uint64_t, server::Path> by_base;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(folder, error)) {
    if (entry.path().extension() == ".partial") continue;
    const Result<Source> source = Source::open(entry);
    if (source && source->base) by_base.emplace(source->base->checksum, entry);
  }
  for (std::vector<uint64_t> bases{checksum}; !bases.empty();) {
    const auto successor = by_base.extract(bases.back());
    if (!successor) {
      bases.pop_back();
      continue;
    }
    Result<Source> source = Source::open(successor.mapped());
    const Result<Inventory> theirs = source.and_then(&Source::take_inventory);
    if (!theirs || !ours.includes(*theirs)) return false;
    bases.push_back(source->sum);
  }
  return !error;
}

// The name under which the file at `path` must be kept, if `ours` cannot take its place.
std::optional<server::Path> name_to_keep(const server::Path& path, const Inventory& ours) {
  std::error_code error;
  if (file_size(path, error) == 0 || error == std::errc::no_such_file_or_directory) return {};
  Result<Source> old = Source::open(path);
  const Result<Inventory> own = old.and_then(&Source::take_inventory);
  // What cannot be read now may be sound, or may be no backup at all.
  if (!own) return kept_name(path, server::random_id());
  // Only a backup of an earlier format leads back to an earlier release.
  if (old->version < server::this_release().format) return kept_name(path, old->sum);
  // An incremental one counts with any bases that it still has, which do not come as far alone.
  const Inventory theirs = old->base
                               ? open_chain(path)
                                     .and_then([](Chain chain) { return inventory_of(chain); })
                                     .value_or(*own)
                               : *own;
  if (ours.includes(theirs) && includes_successors(ours, path.parent_path(), old->sum)) return {};
  return kept_name(path, old->sum);
}

}  // namespace

void Inventory::add(const Part& part) {
  if (const auto* opening = std::get_if<Opening>(&part)) {
    const auto file = server::PodFile::parse(opening->pod_toml, "pod.toml");
    pod = file ? std::optional(file->id) : std::nullopt;
  }
  if (const auto* stretch = std::get_if<Stretch>(&part)) logs.add(*stretch);
  if (const auto* closing = std::get_if<Closing>(&part)) map_version = closing->map.version;
}

bool Inventory::includes(const Inventory& other) const {
  return pod && pod == other.pod && map_version >= other.map_version && logs.includes(other.logs);
}

Result<std::unique_ptr<Writer>> Writer::open(server::Path path, Inventory of_base) {
  if (path.empty()) return fail("the file's name is empty; name the file to write");
  path = std::filesystem::absolute(path);
  std::error_code ignored;
  if (exists(path, ignored) && !is_regular_file(path, ignored)) {
    return fail("{} is not a plain file; name the file to write", path.string());
  }
  auto file = open_draft(path);
  if (!file) return tl::unexpected(file.error());
  std::unique_ptr<Writer> writer(new Writer(std::move(path), *std::move(file)));
  writer->bytes_ = kHeadBytes;
  writer->has_base_ = of_base.pod.has_value();
  writer->inventory_ = std::move(of_base);
  return writer->file_.write(0, make_head()).map([&] { return std::move(writer); });
}

Writer::~Writer() {
  std::error_code ignored;
  if (file_.path() != path_) std::filesystem::remove(file_.path(), ignored);
}

Result<> Writer::append(const Part& part) {
  inventory_.add(part);
  const Bytes body = encode(part);
  checksum_ = checksum(body, checksum_);
  Bytes frame;
  put_fixed(frame, checksum_);
  put_fixed(frame, static_cast<uint32_t>(body.size()));
  frame += body;
  return file_.write(std::exchange(bytes_, bytes_ + frame.size()), frame);
}

Result<std::optional<server::Path>> Writer::finish(Duration patience) {
  TENURE_DISK_TRY(file_.sync_data());
  // So that of two backups at once, each judges the file that it does replace.
  const server::Path folder = path_.parent_path();
  const auto lock = FolderLock::take(folder, patience);
  if (!lock) return tl::unexpected(lock.error());
  if (has_base_) {
    const Result<> chain = read_parts(file_.path(), [](Part&) { return Result<>(); });
    if (!chain) return fail("its base has changed meanwhile; repeat this. {}", chain.error());
  }

  std::optional<server::Path> kept = name_to_keep(path_, inventory_);
  if (kept) {
    if (::rename(path_.c_str(), kept->c_str()) != 0) {
      return fail("cannot rename {}, which must be kept: {}", path_.string(), last_error());
    }
    TENURE_DISK_TRY(disk::sync_directory(folder));
  }
  TENURE_DISK_TRY(file_.rename(path_));
  return disk::sync_directory(folder).map([&] { return kept; });
}

Result<> read_parts(const server::Path& path, const std::function<Result<>(Part&)>& visit) {
  return open_chain(path).and_then([&](Chain chain) { return visit_chain(chain, visit); });
}

Result<std::pair<Base, Inventory>> read_base(const server::Path& named, const server::Path& path,
                                             PodId pod) {
  // A link such as `latest` will soon lead to another file.
  std::error_code ignored;
  const server::Path target = named.parent_path() / canonical(named, ignored).filename();
  const server::Path& base = equivalent(named, target, ignored) ? target : named;
  Result<Chain> chain = open_chain(base);
  if (!chain) return tl::unexpected(chain.error());
  if (!equivalent(absolute(base).parent_path(), absolute(path, ignored).parent_path(), ignored)) {
    return fail("an incremental backup must lie in the same folder as {}", base.string());
  }
  for (const Source& source : *chain) {
    if (!equivalent(source.file.path(), path, ignored)) continue;
    return fail("{} is needed by the new backup; give that another name", path.string());
  }
  if (chain->size() == kLongestChain) {
    return fail("{} ends a chain of {} backups; take a full one", base.string(), kLongestChain);
  }
  Inventory opened;
  opened.add(chain->back().opening);
  if (opened.pod != pod) {
    return fail("{} is a backup of another pod; take a full one", base.string());
  }
  Result<Inventory> inventory = inventory_of(*chain);
  if (!inventory) return fail("{}, or take a full backup", inventory.error());

  Base next{base.filename(), chain->back().file.size(), chain->back().sum};
  for (GroupId group;; ++group) {
    const std::vector<Run> runs = inventory->logs.runs_of(group);
    if (runs.empty()) return std::pair(std::move(next), *std::move(inventory));
    next.ends.push_back({runs.back().to, runs.back().forks});
  }
}

}  // namespace tenure::backup
