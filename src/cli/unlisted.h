#pragma once

#include <fmt/format.h>

#include "ledger/rules/bounded_lists.h"

namespace gangway::cli {

// The line that ends a list of that message, or nothing if the list is whole.
std::string and_more(const auto& message, const std::string& name, size_t listed) {
  const size_t more = ledger::count_unlisted(message, name, listed);
  return more == 0 ? "" : fmt::format("  and {} more, which makes {}\n", more, listed + more);
}

}  // namespace gangway::cli
