#include "server/daemon/log_writer.h"

#include <unistd.h>

#include <system_error>
#include <thread>

namespace tenure::server {
namespace {

void write_all(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(descriptor, text.data(), text.size());
    if (written < 0 && errno != EINTR) return;
    text.remove_prefix(std::max<ssize_t>(written, 0));
  }
}

}  // namespace

LogWriter::~LogWriter() {
  std::unique_lock lock(mutex_);
  linger_ = Duration::zero();
  changed_.notify_all();
  changed_.wait(lock, [this] { return !has_thread_; });
}

void LogWriter::write(std::string line) {
  const std::lock_guard lock(mutex_);
  if (waiting_.size() == kMaxWaitingLines) waiting_.pop_front();
  waiting_.push_back(std::move(line));
  if (has_thread_) return changed_.notify_all();
  try {
    std::thread(&LogWriter::run, this).detach();
    has_thread_ = true;
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next line tries again.
  }
}

void LogWriter::flush(Duration patience) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, patience, [this] { return waiting_.empty() && !is_writing_; });
}

void LogWriter::run() {
  pthread_setname_np(pthread_self(), "log");
  std::unique_lock lock(mutex_);
  const auto has_reason = [this] { return !waiting_.empty() || linger_ == Duration::zero(); };
  while (changed_.wait_for(lock, Duration(linger_), has_reason) && !waiting_.empty()) {
    const std::string line = std::move(waiting_.front());
    waiting_.pop_front();
    is_writing_ = true;
    lock.unlock();
    write_all(descriptor_, line);
    lock.lock();
    is_writing_ = false;
    changed_.notify_all();
  }
  has_thread_ = false;
  changed_.notify_all();
}

}  // namespace tenure::server
