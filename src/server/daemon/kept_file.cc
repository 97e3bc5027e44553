#include "server/daemon/kept_file.h"

#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "base/thread.h"
#include "base/time.h"

namespace tenure::server {
namespace {

constexpr Duration kPauseAfterFailedWrite = 10s;

}  // namespace

KeptFile::KeptFile(Path file, uint64_t seed, Writing writing)
    : file_(std::move(file)), seed_(seed), writing_(writing) {
  std::ignore = make_folder(file_.parent_path());  // The first write reports what is wrong.
}

KeptFile::~KeptFile() { stop(); }

std::string KeptFile::seal_of(std::string_view contents) const {
  Bytes seal;
  put_fixed(seal, checksum(contents, seed_));
  return seal;
}

std::optional<std::string> KeptFile::read() const {
  const Result<std::string> bytes = read_file(file_);
  if (!bytes) return std::nullopt;
  std::string contents = bytes->substr(std::min(bytes->size(), sizeof(uint64_t)));
  if (bytes->starts_with(seal_of(contents))) return contents;
  spdlog::warn("event=file_ignored detail=\"{} is damaged, or another pod's\"", file_.string());
  return std::nullopt;
}

void KeptFile::keep(std::string contents) {
  const std::lock_guard lock(mutex_);
  if (stopping_) return;
  unwritten_ = std::move(contents);
  changed_.notify_one();
  if (is_writing_.exchange(true)) return;
  if (writer_.joinable()) writer_.join();
  if (Result<std::thread> writer = start_thread([this] { write_all(); })) {
    writer_ = std::move(*writer);
    return;
  }
  is_writing_ = false;
  write(*std::exchange(unwritten_, std::nullopt));
}

bool KeptFile::write(const std::string& contents) {
  const std::string sealed = seal_of(contents) + contents;
  // The folder may have been deleted. If the one above it is gone too, it was moved or unmounted.
  const Result<> written = make_one_folder(file_.parent_path()).and_then([&] {
    return writing_ == Writing::kInPlace ? overwrite_file(file_, sealed)
                                         : replace_file(file_, sealed);
  });
  if (!written) spdlog::warn("event=file_not_kept detail=\"{}\"", written.error());
  const std::lock_guard lock(trouble_mutex_);
  trouble_ = written ? "" : written.error();
  return written.has_value();
}

std::string KeptFile::trouble() const {
  const std::lock_guard lock(trouble_mutex_);
  return trouble_;
}

void KeptFile::discard() {
  stop();
  std::error_code error;
  std::filesystem::remove(file_, error);
  if (error)
    spdlog::warn("cannot remove {}: {}; remove it by hand", file_.string(), error.message());
}

void KeptFile::stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  if (writer_.joinable()) writer_.join();
}

void KeptFile::write_all() {
  std::unique_lock lock(mutex_);
  const auto has_news = [&] { return stopping_ || unwritten_; };
  while (unwritten_ && !stopping_) {
    std::string contents = *std::exchange(unwritten_, std::nullopt);
    lock.unlock();
    const bool written = write(contents);
    lock.lock();
    if (written) continue;
    if (!changed_.wait_for(lock, kPauseAfterFailedWrite, has_news))
      unwritten_ = std::move(contents);
  }
  is_writing_ = false;
}

}  // namespace tenure::server
