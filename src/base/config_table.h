#pragma once

#include <initializer_list>
#include <memory>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/file.h"
#include "base/units.h"

namespace gangway {

// A table of a TOML file, read strictly. Whatever is missing, unknown, of the wrong type or out of
// range is an Error::kInvalid that names the file, the line and the key.
class ConfigTable {
 public:
  static ConfigTable load(const Path& file);

  // Throws if the table has any other key. Called first, so that a typo is reported as one.
  void allow_only(std::initializer_list<std::string_view> keys) const;
  bool has(std::string_view key) const;
  bool is_text(std::string_view key) const;
  std::vector<std::string> keys() const;

  // Each of these requires the key.
  std::string text(std::string_view key) const;
  std::vector<std::string> texts(std::string_view key) const;
  std::string name(std::string_view key) const;  // see base/names.h
  std::string one_of(std::string_view key, std::initializer_list<std::string_view> words) const;
  Path path(std::string_view key) const;  // made absolute, from the file's directory
  bool flag(std::string_view key) const;
  int64_t integer(std::string_view key, int64_t min, int64_t max) const;
  uint64_t size(std::string_view key, uint64_t min) const;
  uint64_t bit_rate(std::string_view key, uint64_t min) const;
  Duration duration(std::string_view key, Duration min, Duration max) const;
  ConfigTable table(std::string_view key) const;
  std::vector<ConfigTable> tables(std::string_view key) const;

  // Runs `check`, and blames the key for any Error that it throws.
  template <typename Check>
  auto check_value(std::string_view key, Check check) const {
    try {
      return check();
    } catch (const Error& error) {
      reject(key, error.what());
    }
  }
  [[noreturn]] void reject(std::string_view key, std::string_view problem) const;

 private:
  struct Place;
  explicit ConfigTable(std::shared_ptr<const Place> place) : place_(std::move(place)) {}
  template <typename T>
  const auto& get(std::string_view key, std::string_view expected) const;

  std::shared_ptr<const Place> place_;
};

}  // namespace gangway
