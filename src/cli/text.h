// Helpers that format text for people.
#pragma once

#include <string>
#include <vector>

namespace gangway::cli {

// Rows of cells, printed in aligned columns.
class Columns {
 public:
  explicit Columns(std::vector<std::string> headings = {});
  void add(std::vector<std::string> row) { rows_.push_back(std::move(row)); }
  std::string text(std::string_view indent = "") const;

 private:
  std::vector<std::vector<std::string>> rows_;
};

std::string counted(uint64_t count, std::string_view noun);  // "1 guest", "2 guests"
std::string percent(double part, double whole);              // "37%"
std::string bar(double part, double whole, int width);
std::string local_time(int64_t unix_ms);

// The first `width` characters of a line.
std::string_view clipped(std::string_view line, size_t width);

}  // namespace gangway::cli
