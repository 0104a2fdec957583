#include "base/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <initializer_list>
#include <regex>

#include "base/error.h"

namespace gangway {
namespace {

struct Unit {
  std::string_view suffix;
  double scale;
};

// Reads up to `max_terms` numbers with ever smaller units, as in "1h30m" or "7 min 5 s".
double parse(std::string_view text, std::initializer_list<Unit> units, std::string_view expected,
             int max_terms = 1) {
  const auto skip = [&](const char* from, auto test) {
    return std::find_if_not(from, text.end(), test);
  };
  double sum = 0, last_scale = INFINITY;
  for (const char* next = skip(text.begin(), absl::ascii_isspace); max_terms-- > 0;) {
    double number = 0;
    const auto [rest, problem] = std::from_chars(next, text.end(), number);
    const char* suffix = skip(rest, absl::ascii_isspace);
    next = skip(suffix, absl::ascii_isalpha);
    const Unit* unit = std::ranges::find(units, std::string_view(suffix, next), &Unit::suffix);
    if (problem != std::errc() || !(number >= 0) || unit == units.end() ||
        unit->scale >= last_scale)
      break;
    sum += number * (last_scale = unit->scale);
    next = skip(next, absl::ascii_isspace);
    if (next == text.end() && sum < 9e18) return std::round(sum);
  }
  throw Error(Error::kInvalid, "\"{}\" is not {}", text, expected);
}

std::string format_decimal(double value, std::string_view unit) {
  for (const char* prefix : {"", "k", "M", "G"}) {
    if (value < 999.5) return fmt::format("{:.3g} {}{}", value, prefix, unit);
    value /= 1000;
  }
  return fmt::format("{:.1f} T{}", value, unit);
}

}  // namespace

uint64_t parse_size(std::string_view text) {
  return parse(text,
               {{"B", 1},
                {"KiB", kKiB},
                {"MiB", kMiB},
                {"GiB", kGiB},
                {"TiB", 1024 * kGiB},
                {"kB", 1e3},
                {"MB", 1e6},
                {"GB", 1e9},
                {"TB", 1e12}},
               "a size such as 256MiB or 8GiB");
}

// "25Gbps", "25 Gbit/s", "25Gb/s", "25gbps" and "25G" are all the same. "25GB/s" is in bytes.
uint64_t parse_bit_rate(std::string_view text) {
  constexpr std::string_view kExpected = "a rate such as 400Mbps or 2.5Gbps";
  static const std::regex kBytes(
      R"(.*[\d\s][kKmMgGtT]?[iI]?(B|[bB]ytes?|BYTES?)([pP/][sS]([eE][cC])?)?\s*)");
  static const std::regex kBits(R"((.*[\d\s])(?:([kmgt])|([kmgt]?)(?:b|bits?)(?:ps|/s|/sec)?)\s*)",
                                std::regex::icase);
  constexpr size_t kLongest = 100;  // the matcher needs stack for each letter
  const std::string given(text.substr(0, kLongest));
  if (std::regex_match(given, kBytes))
    throw Error(Error::kInvalid, "\"{}\" counts bytes; give {}, in bits", given, kExpected);
  std::smatch parts;
  double number = 0;
  if (given == text && std::regex_match(given, parts, kBits) &&
      absl::SimpleAtod(parts.str(1), &number)) {
    const std::string prefix = absl::AsciiStrToLower(parts.str(2) + parts.str(3));
    if (!prefix.empty()) number *= std::pow(1e3, 1 + std::string_view("kmgt").find(prefix));
    if (number >= 0 && number < 9e18) return std::llround(number);
  }
  throw Error(Error::kInvalid, "\"{}\" is not {}", text, kExpected);
}

Duration parse_duration(std::string_view text) {
  return Duration(
      static_cast<int64_t>(parse(text,
                                 {{"us", 1e3},
                                  {"ms", 1e6},
                                  {"s", 1e9},
                                  {"m", 60e9},
                                  {"min", 60e9},
                                  {"h", 3600e9},
                                  {"d", 86400e9}},
                                 "a time such as 300ms, 20s or 1h30m", /*max_terms=*/3)));
}

std::string format_bytes(double bytes) { return format_decimal(bytes, "B"); }
std::string format_bit_rate(double bits_per_second) {
  return format_decimal(bits_per_second, "bps");
}

std::string format_duration(Duration duration) {
  if (duration < 1s) return fmt::format("{} ms", duration / 1ms);
  if (duration < 2min) return fmt::format("{:.1f} s", to_seconds(duration));
  return fmt::format("{} min {} s", duration / 1min, duration % 1min / 1s);
}

}  // namespace gangway
