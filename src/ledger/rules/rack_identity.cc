#include "ledger/rules/rack_identity.h"

#include <absl/strings/ascii.h>

namespace gangway::ledger {

std::string rack_identity(std::string_view name) {
  std::string identity;
  for (size_t i = 0; i < name.size(); ++i) {
    if (absl::ascii_isalpha(name[i])) identity += absl::ascii_tolower(name[i]);
    if (!absl::ascii_isdigit(name[i])) continue;
    const bool is_in_number = !identity.empty() && absl::ascii_isdigit(identity.back());
    if (name[i] != '0' || is_in_number) identity += name[i];
    if (i + 1 == name.size() || !absl::ascii_isdigit(name[i + 1])) identity += '.';
  }
  return identity.starts_with("rack") ? identity.erase(1, 3) : identity;
}

}  // namespace gangway::ledger
