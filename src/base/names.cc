#include "base/names.h"

#include <algorithm>
#include <cctype>

#include "base/error.h"

namespace gangway {

bool is_name(std::string_view text) {
  const auto is_plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
  };
  return !text.empty() && text.size() <= 63 &&
         std::isalnum(static_cast<unsigned char>(text.front())) != 0 &&
         std::ranges::all_of(text, is_plain);
}

void check_name(std::string_view what, std::string_view text) {
  if (is_name(text)) return;
  throw Error(Error::kInvalid,
              "\"{:.80}\" cannot name {}: use up to 63 letters, digits, dots, dashes and "
              "underscores, starting with a letter or a digit",
              text, what);
}

std::string printable(std::string_view text, Newlines newlines) {
  std::string result(text);
  const auto is_control = [&](unsigned char c) {
    return c == '\n' ? newlines == Newlines::kReplace : std::iscntrl(c) != 0;
  };
  std::ranges::replace_if(result, is_control, '?');
  // Terminals obey U+0080 to U+009F too.
  for (size_t at = 0; (at = result.find('\xc2', at)) < result.size(); ++at) {
    if (at + 1 < result.size() && (result[at + 1] & 0xe0) == 0x80) result.replace(at, 2, "??");
  }
  return result;
}

std::string plain_ascii(std::string text) {
  std::ranges::replace_if(text, [](char c) { return c < ' ' || c > '~'; }, ' ');
  return text.erase(text.find_last_not_of(' ') + 1);
}

uint32_t checksum_of_name(std::string_view name) {
  uint32_t sum = 2166136261;  // FNV-1a
  for (const unsigned char letter : name) sum = (sum ^ letter) * 16777619;
  return sum;
}

}  // namespace gangway
