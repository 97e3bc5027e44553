#include "pod/harness/command.h"

#include <absl/strings/str_split.h>

#include <stdexcept>

namespace tenure::pod::script {

Command::Command(std::string line) : line_(std::move(line)) {
  for (const auto part : absl::StrSplit(line_, ' ', absl::SkipEmpty())) {
    const std::string word(part);
    if (const size_t sign = word.find('='); sign != std::string::npos) {
      options_[word.substr(0, sign)] = word.substr(sign + 1);
    } else {
      words_.push_back(word);
    }
  }
}

std::string Command::word() {
  if (words_.empty()) throw std::invalid_argument("a word is missing");
  std::string first = words_.front();
  words_.pop_front();
  return first;
}

bool Command::flag(const std::string& word) { return std::erase(words_, word) > 0; }

std::optional<std::string> Command::option(const std::string& name) {
  const auto node = options_.extract(name);
  return node ? std::optional(node.mapped()) : std::nullopt;
}

uint32_t Command::number(const std::string& name, uint32_t otherwise) {
  const auto text = option(name);
  return text ? std::stoul(*text) : otherwise;
}

Duration Command::duration(const std::string& name, Duration otherwise) {
  const auto text = option(name);
  return text ? duration_in(*text) : otherwise;
}

void Command::expect_end() const {
  if (words_.empty() && options_.empty()) return;
  throw std::invalid_argument((words_.empty() ? options_.begin()->first : words_.front()) +
                              " means nothing here");
}

std::vector<uint32_t> numbers_in(const std::string& text) {
  std::vector<uint32_t> numbers;
  for (const auto range : absl::StrSplit(text, ',')) {
    const std::vector<std::string> ends = absl::StrSplit(range, '-');
    for (uint32_t n = std::stoul(ends.front()); n <= std::stoul(ends.back()); ++n) {
      numbers.push_back(n);
    }
  }
  return numbers;
}

std::vector<ServerId> servers_in(const std::string& text) {
  std::vector<ServerId> servers;
  for (const uint32_t number : numbers_in(text)) servers.emplace_back(number);
  return servers;
}

Duration duration_in(const std::string& text) {
  if (!text.ends_with('s')) throw std::invalid_argument(text + " is neither ms nor s");
  return std::stol(text) * (text.ends_with("ms") ? 1ms : 1000ms);
}

}  // namespace tenure::pod::script
