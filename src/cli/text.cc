#include "cli/text.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace gangway::cli {
namespace {

bool starts_character(char byte) { return (byte & 0xc0) != 0x80; }  // in UTF-8

}  // namespace

std::string Columns::text(std::string_view indent) const {
  std::vector<size_t> widths;
  for (const auto& row : rows_) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t i = 0; i < row.size(); ++i) {
      widths[i] = std::max<size_t>(widths[i], std::ranges::count_if(row[i], starts_character));
    }
  }
  std::string text;
  for (const auto& row : rows_) {
    text += indent;
    for (size_t i = 0; i < row.size(); ++i) text += fmt::format("{:<{}}", row[i], widths[i] + 2);
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

std::string counted(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string seconds(double time) { return format_duration(from_seconds(time)); }

std::string percent(double part, double whole) {
  return fmt::format("{:.0f}%", whole > 0 ? 100 * part / whole : 0);
}

std::string exact_percent(double share) { return fmt::format("{:g}%", 100 * share); }

std::string bar(double part, double whole, int width) {
  const long filled = whole > 0 ? std::lround(width * part / whole) : 0;
  std::string text;
  for (int i = 0; i < width; ++i) text += i < filled ? "█" : "░";
  return text;
}

std::string first_few(std::vector<std::string> names, size_t max) {
  if (const size_t count = names.size(); count > max) {
    names.resize(max);
    names.push_back(fmt::format("and {} more", count - max));
  }
  return joined(names);
}

std::string local_time(int64_t unix_ms) {
  return fmt::format("{:%Y-%m-%d %H:%M:%S}", fmt::localtime(unix_ms / 1000));
}

std::string_view clipped(std::string_view line, size_t width) {
  for (size_t i = 0; i < line.size(); ++i) {
    if (starts_character(line[i]) && width-- == 0) return line.substr(0, i);
  }
  return line;
}

}  // namespace gangway::cli
