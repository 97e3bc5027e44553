// The token that a caller shows. It is all in this header, since the C library links nothing else
// of `base`.
#pragma once

#include <algorithm>
#include <chrono>
#include <fstream>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace tenure {

// Either a fixed token, or that of a file which is read again at most once a second. A file that is
// missing or unsound, as while it is being written, leaves the last token in use. For any thread.
class TokenSource {
 public:
  using Shared = std::shared_ptr<TokenSource>;

  // If `file` is not empty, it counts in place of `token`.
  static tl::expected<Shared, std::string> open(const std::string& token, const std::string& file) {
    if (file.empty() && !is_printable(token))
      return tl::unexpected<std::string>(
          "the token has a space or a character that is not ASCII: copy it again");
    const std::optional<std::string> first = file.empty() ? token : read(file);
    if (!first) return tl::unexpected(file + " cannot be read, or does not hold one token alone");
    return Shared(new TokenSource(*first, file));
  }

  // Empty: none.
  std::string current() {
    const std::lock_guard lock(mutex_);
    if (file_.empty() || Clock::now() < read_at_ + kBetweenReads) return shown_;
    read_at_ = Clock::now();
    if (const std::optional<std::string> now = read(file_); now && *now != in_file_) {
      in_file_ = *now;
      other_ = std::exchange(shown_, *now);
    }
    return shown_;
  }

  // For a caller whose token has been refused. The file may have been changed before the servers
  // were, so this goes back and forth between its last two tokens.
  void try_other() {
    const std::lock_guard lock(mutex_);
    std::swap(shown_, other_);
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::seconds kBetweenReads{1};
  static constexpr int kLongestToken = 4096;

  TokenSource(const std::string& token, std::string file)
      : file_(std::move(file)), in_file_(token), shown_(token), other_(token) {}

  static bool is_printable(const std::string& text) {
    return std::ranges::all_of(text, [](char c) { return c > ' ' && c <= '~'; });
  }

  static std::optional<std::string> read(const std::string& file) {
    constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
    std::ifstream stream(file);
    std::string token;
    stream.width(kLongestToken);
    stream >> token >> std::ws;
    if (token.starts_with(kByteOrderMark)) token.erase(0, kByteOrderMark.size());
    if (token.empty() || !stream.eof() || !is_printable(token)) return std::nullopt;
    return token;
  }

  const std::string file_;
  std::mutex mutex_;
  Clock::time_point read_at_ = Clock::now();
  std::string in_file_;
  std::string shown_;
  std::string other_;
};

}  // namespace tenure
