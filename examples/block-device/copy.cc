#include "copy.h"

#include <fcntl.h>
#include <openssl/sha.h>
#include <sys/file.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <filesystem>
#include <utility>

namespace block {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kDataStart = 4096;  // In the file. The label lies before it.
// For an earlier request. Behind a disk that hangs, callers would pile up until the daemon is full.
constexpr std::chrono::seconds kLongestQueueing{1};

// The start of the file. It lies in one sector, so a power cut keeps all of it or none. Earlier
// releases wrote only its first part, and left the rest zero.
struct Label {
  Version version;
  Writer writer;
};

std::string digest_of(const std::string& data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const uint8_t*>(data.data()), data.size(),
         reinterpret_cast<uint8_t*>(digest.data()));
  return digest;
}

}  // namespace

Copy::Copy(const Volume& volume, std::string path)
    : path_(std::move(path)), file_(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {
  check(file_ >= 0 && flock(file_, LOCK_EX | LOCK_NB) == 0);
  check(pread(file_, &version_, sizeof version_, 0) >= 0);
  const off_t size = kDataStart + volume.bytes;
  is_short_ = version_ != Version{} && lseek(file_, 0, SEEK_END) < size;
  if (is_short_) {
    version_ = {};
    return;
  }
  errno = posix_fallocate(file_, 0, size);
  check(errno == 0 && fsync(file_) == 0);
  // After a sync that failed, Linux keeps the pages that never reached the disk, and calls them
  // clean. They would pass every comparison, until the day that they leave the cache.
  errno = posix_fadvise(file_, 0, 0, POSIX_FADV_DONTNEED);
  check(errno == 0);
  sync_folder();
  Label label;
  check(pread(file_, &label, sizeof label, 0) == sizeof label);
  version_ = label.version;
  writer_ = label.writer;
  highest_epoch_ = version_.epoch;
  take_word_of_loss();  // One that was left here may be about another day's loss.
}

Copy::~Copy() { close(file_); }

Message Copy::serve(const Message& request, uint64_t connection) {
  const std::unique_lock lock(mutex_, kLongestQueueing);
  if (!lock) return {{.kind = Kind::kRefused}};
  const Header& asked = request.header;
  if (asked.kind == Kind::kFence) return fence(asked.version.epoch, connection);
  // Epochs alone would let in what the same primary sent on a connection that it has given up.
  if (connection != obeyed_ || is_short_) return {{.kind = Kind::kRefused}};
  if (asked.kind == Kind::kSpare) {
    const int file = creat(mark().c_str(), 0600);
    check(file >= 0 && close(file) == 0);
    sync_folder();
  }

  Message reply{{.kind = Kind::kDone}};
  if (asked.kind == Kind::kRead) reply.data = read(asked.offset, asked.length);
  if (asked.kind == Kind::kDigest) reply.data = digest_of(read(asked.offset, asked.length));
  if (asked.kind == Kind::kWrite) write(asked, request.data);
  used_at_ = Clock::now();
  return reply;
}

Message Copy::fence(uint64_t epoch, uint64_t connection) {
  if (epoch < highest_epoch_)
    return {{.kind = Kind::kRefused, .version = {.epoch = highest_epoch_}}};
  highest_epoch_ = epoch;
  obeyed_ = connection;
  fenced_at_ = Clock::now();
  if (take_word_of_loss()) is_lost_ = true;
  Message reply{{.kind = Kind::kDone,
                 .offset = last_offset_,
                 .length = last_length_,
                 .restarted = restarted_,
                 .version = version_,
                 .writer = writer_}};
  if (is_lost_) reply.data = kDiskIsLost;
  if (is_short_ || access(mark().c_str(), F_OK) == 0) reply.data = kFileIsSpared;
  return reply;
}

// By this file an operator says that the disk which the copy had before will not come back.
bool Copy::take_word_of_loss() const { return unlink((path_ + ".lost").c_str()) == 0; }

// The name of an empty file that says that this one is spared. It has the version, so that it says
// nothing of a file that takes this one's place.
std::string Copy::mark() const {
  return path_ + ".spared-" + std::to_string(version_.epoch) + "-" +
         std::to_string(version_.writes);
}

void Copy::sync_folder() const {
  const int folder = open(std::filesystem::absolute(path_).parent_path().c_str(), O_RDONLY);
  check(fsync(folder) == 0 && close(folder) == 0);
}

std::string Copy::read(uint64_t offset, uint32_t length) const {
  std::string data(length, '\0');
  check(pread(file_, data.data(), length, kDataStart + offset) == length);
  return data;
}

// A crash may keep any part of this write, which nobody has been told is done. With `label_first`
// it keeps none of the bytes without the label.
void Copy::write(const Header& asked, const std::string& data) {
  const Version version = asked.version;
  restarted_ = version == Version{};
  if (version.writes != version_.writes) {
    last_offset_ = asked.offset;
    last_length_ = restarted_ ? 0 : data.size();
  }
  if (!restarted_) {
    version_ = version;
    writer_ = asked.writer;
  }
  if (asked.label_first) {
    write_label();
    check(fdatasync(file_) == 0);
  }
  check(pwrite(file_, data.data(), data.size(), kDataStart + asked.offset) == std::ssize(data));
  if (!asked.label_first) write_label();
  check(fdatasync(file_) == 0);
}

void Copy::write_label() const {
  const Label label{version_, writer_};
  check(pwrite(file_, &label, sizeof label, 0) == sizeof label);
}

void Copy::check(bool succeeded) const {
  if (succeeded) return;
  std::perror(path_.c_str());
  std::_Exit(1);
}

}  // namespace block
