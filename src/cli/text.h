// Helpers that format text for people.
#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

namespace gangway::cli {

// Rows of cells, printed in aligned columns.
class Columns {
 public:
  Columns() = default;
  explicit Columns(std::vector<std::string> headings) { add(std::move(headings)); }
  void add(std::vector<std::string> row) { rows_.push_back(std::move(row)); }
  std::string text(std::string_view indent = "") const;

 private:
  std::vector<std::vector<std::string>> rows_;
};

std::string counted(uint64_t count, std::string_view noun);  // "1 guest", "2 guests"
std::string seconds(double time);                            // "1.5 s"
std::string percent(double part, double whole);              // "37%"
std::string exact_percent(double share);                     // of a limit: "2.5%"
std::string bar(double part, double whole, int width);
std::string joined(const auto& texts, std::string_view separator = ", ") {
  return fmt::to_string(fmt::join(texts, separator));
}
std::string first_few(std::vector<std::string> names, size_t max);  // "a, b, and 3 more"
std::string local_time(int64_t unix_ms);

// The first `width` characters of a line.
std::string_view clipped(std::string_view line, size_t width);

}  // namespace gangway::cli
