// Runs each file of tests/pod/scripts as a test: the file must be what its commands make of it.
// With
// --rewrite, it is made so.

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "pod/harness/player.h"

namespace tenure::pod::script {
namespace {

class ScriptTest : public testing::Test {
 public:
  ScriptTest(std::filesystem::path file, bool rewrite)
      : file_(std::move(file)), rewrite_(rewrite) {}

  void TestBody() override {
    const std::string expected = text_of(file_);
    const std::string actual = played(expected);
    if (rewrite_) {
      std::ofstream(file_) << actual;
    } else if (actual != expected) {
      ADD_FAILURE_AT(file_.c_str(), 1)
          << testing::internal::edit_distance::CreateUnifiedDiff(absl::StrSplit(expected, '\n'),
                                                                 absl::StrSplit(actual, '\n'), 4)
          << "If that is right, run pod_scripts --rewrite.";
    }
  }

 private:
  std::filesystem::path file_;
  bool rewrite_;
};

}  // namespace
}  // namespace tenure::pod::script

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  const bool rewrite = argc > 1 && argv[1] == std::string_view("--rewrite");
  const std::filesystem::directory_iterator folder(tenure::pod::script::scripts_folder());
  for (const auto& file : std::set<std::filesystem::path>(begin(folder), end(folder))) {
    if (file.extension() != ".txt") continue;
    testing::RegisterTest(
        "Script", file.stem().c_str(), nullptr, nullptr, file.c_str(), 1,
        [=]() -> testing::Test* { return new tenure::pod::script::ScriptTest(file, rewrite); });
  }
  return RUN_ALL_TESTS();
}
