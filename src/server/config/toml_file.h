// Reads a TOML file strictly. A wrong, missing or unknown key is an error that names the file, the
// line and the key. Getters never fail: the first error is kept, and finish() returns it.
#pragma once

#include <toml++/toml.h>

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "server/config/files.h"

namespace tenure::server {

// Of every configuration file. It rises when an older program would misread one.
inline constexpr int64_t kConfigVersion = 1;

class TomlFile {
 public:
  // One table of the file, which may be absent.
  class Table {
   public:
    Table table(std::string_view key) const;
    std::vector<Table> tables(std::string_view key) const;

    bool has(std::string_view key) const;
    void require(std::string_view key) const;
    void reject(std::string_view key, std::string_view why) const;

    std::optional<int64_t> number(std::string_view key, int64_t least, int64_t most) const;
    std::optional<bool> flag(std::string_view key) const;
    std::optional<std::string> text(std::string_view key) const;
    std::vector<std::string> texts(std::string_view key) const;
    std::vector<uint32_t> numbers(std::string_view key) const;
    // The index of the key's value among `names`.
    std::optional<size_t> choice(std::string_view key,
                                 std::span<const std::string_view> names) const;
    // Counted from the file's own folder. Empty if absent.
    Path path(std::string_view key) const;

   private:
    friend class TomlFile;
    Table(TomlFile& file, const toml::table* table) : file_(&file), table_(table) {}
    const toml::node* take(std::string_view key) const;

    template <typename Item>
    std::vector<Item> list(std::string_view key, std::string_view of_what) const;

    TomlFile* file_;
    const toml::table* table_;
  };

  // Also checks the file's `version`, if it has one.
  static Result<TomlFile> read(const Path& path, Readers readers = Readers::kAnyone);

  Table root() { return Table(*this, &root_); }
  Result<> finish();

 private:
  void note(const toml::node* where, std::string_view key, std::string_view why);
  void note_unknown_keys(const toml::table& table);

  Path path_;
  toml::table root_;
  std::set<const toml::node*> taken_;
  Result<> result_;
};

// As a TOML string, with its quotes.
std::string toml_string(const std::string& text);

}  // namespace tenure::server
