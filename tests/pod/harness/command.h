#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace tenure::pod::script {

// One line of a script: words, and options of the form `name=value` in any place. Whatever is read
// is taken out, so that a mistake is left over. Anything that makes no sense throws.
class Command {
 public:
  explicit Command(std::string line);

  const std::string& line() const { return line_; }
  bool has_words() const { return !words_.empty(); }
  std::string word();
  bool flag(const std::string& word);
  std::optional<std::string> option(const std::string& name);
  uint32_t number(const std::string& name, uint32_t otherwise);
  Duration duration(const std::string& name, Duration otherwise);
  void expect_end() const;

 private:
  std::string line_;
  std::deque<std::string> words_;
  std::map<std::string, std::string> options_;
};

// From "0-3,7", in that order.
std::vector<uint32_t> numbers_in(const std::string& text);
std::vector<ServerId> servers_in(const std::string& text);
// From "20ms" or "-2s".
Duration duration_in(const std::string& text);

class ScriptedPod;
using Commands = std::map<std::string, std::function<void(ScriptedPod&, Command&)>>;
// Each is in the file of its name. tests/pod/scripts/README.md lists them.
Commands fault_commands();
Commands client_commands();
Commands operator_commands();

}  // namespace tenure::pod::script
