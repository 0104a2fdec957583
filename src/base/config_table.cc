#include "base/config_table.h"

#include <toml++/toml.h>

#include <algorithm>

#include "base/names.h"

namespace gangway {

struct ConfigTable::Place {
  Path file;
  std::shared_ptr<const toml::table> root;
  const toml::table* table;
  std::string prefix;  // "tls."

  std::shared_ptr<Place> inner(std::string_view key, const toml::table& inner) const {
    return std::make_shared<Place>(file, root, &inner, fmt::format("{}{}.", prefix, key));
  }
};

ConfigTable ConfigTable::load(const Path& file) {
  try {
    const auto root = std::make_shared<toml::table>(toml::parse(read_file(file)));
    return ConfigTable(std::make_shared<Place>(file, root, root.get(), ""));
  } catch (const toml::parse_error& error) {
    throw Error(Error::kInvalid, "{}:{}: {}", file.string(), error.source().begin.line,
                error.description());
  } catch (const Error& error) {
    throw Error(Error::kInvalid, "{}", error.what());
  }
}

void ConfigTable::reject(std::string_view key, std::string_view problem) const {
  const toml::node* node = place_->table->get(key);
  const auto line = (node != nullptr ? node : place_->table)->source().begin.line;
  throw Error(Error::kInvalid, "{}:{}: {}{}: {}", place_->file.string(), std::max(line, 1U),
              place_->prefix, key, problem);
}

template <typename T>
const auto& ConfigTable::get(std::string_view key, std::string_view expected) const {
  const toml::node* node = place_->table->get(key);
  if (node == nullptr) reject(key, fmt::format("missing; it takes {}", expected));
  if (!node->is<T>()) reject(key, fmt::format("must be {}", expected));
  return node->ref<T>();
}

void ConfigTable::allow_only(std::initializer_list<std::string_view> keys) const {
  for (const auto& [key, value] : *place_->table) {
    if (std::ranges::count(keys, key.str()) == 0) {
      reject(key, fmt::format("unknown key; those known here are {}", fmt::join(keys, ", ")));
    }
  }
}

bool ConfigTable::has(std::string_view key) const { return place_->table->contains(key); }

bool ConfigTable::is_text(std::string_view key) const { return (*place_->table)[key].is_string(); }

std::vector<std::string> ConfigTable::keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, value] : *place_->table) keys.emplace_back(key.str());
  return keys;
}

std::string ConfigTable::text(std::string_view key) const {
  return get<std::string>(key, "a string");
}

std::vector<std::string> ConfigTable::texts(std::string_view key) const {
  std::vector<std::string> texts;
  for (const toml::node& item : get<toml::array>(key, "a list of strings")) {
    if (!item.is_string()) reject(key, "must be a list of strings");
    texts.push_back(item.ref<std::string>());
  }
  return texts;
}

std::string ConfigTable::name(std::string_view key) const {
  std::string name = text(key);
  check_value(key, [&] { check_name("anything", name); });
  return name;
}

std::string ConfigTable::one_of(std::string_view key,
                                std::initializer_list<std::string_view> words) const {
  std::string word = text(key);
  if (std::ranges::count(words, word) == 0) {
    reject(key, fmt::format("must be one of {}", fmt::join(words, ", ")));
  }
  return word;
}

Path ConfigTable::path(std::string_view key) const {
  const std::string& path = get<std::string>(key, "a path");
  if (path.empty()) reject(key, "must not be empty");
  return (std::filesystem::absolute(place_->file).parent_path() / path).lexically_normal();
}

bool ConfigTable::flag(std::string_view key) const { return get<bool>(key, "true or false"); }

int64_t ConfigTable::integer(std::string_view key, int64_t min, int64_t max) const {
  const int64_t value = get<int64_t>(key, "a whole number");
  if (value < min || value > max) reject(key, fmt::format("must be {} to {}", min, max));
  return value;
}

uint64_t ConfigTable::size(std::string_view key, uint64_t min) const {
  const std::string& text = get<std::string>(key, "a size such as \"8GiB\"");
  const uint64_t bytes = check_value(key, [&] { return parse_size(text); });
  if (bytes < min) reject(key, fmt::format("must be at least {}B", min));
  return bytes;
}

uint64_t ConfigTable::bit_rate(std::string_view key, uint64_t min) const {
  const std::string& text = get<std::string>(key, "a rate such as \"25Gbps\"");
  const uint64_t rate = check_value(key, [&] { return parse_bit_rate(text); });
  if (rate < min) reject(key, "must be at least " + format_bit_rate(min));
  return rate;
}

Duration ConfigTable::duration(std::string_view key, Duration min, Duration max) const {
  const std::string& text = get<std::string>(key, "a time such as \"2s\"");
  const Duration value = check_value(key, [&] { return parse_duration(text); });
  if (value < min || value > max) {
    reject(key, fmt::format("must be {} to {}", format_duration(min), format_duration(max)));
  }
  return value;
}

ConfigTable ConfigTable::table(std::string_view key) const {
  return ConfigTable(place_->inner(key, get<toml::table>(key, "a table")));
}

std::vector<ConfigTable> ConfigTable::tables(std::string_view key) const {
  std::vector<ConfigTable> tables;
  for (const toml::node& item : get<toml::array>(key, "a list of tables")) {
    if (!item.is_table()) reject(key, "must be a list of tables");
    tables.push_back(ConfigTable(place_->inner(key, *item.as_table())));
  }
  return tables;
}

}  // namespace gangway
