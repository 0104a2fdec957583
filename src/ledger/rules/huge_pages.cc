#include "ledger/rules/huge_pages.h"

#include <bit>
#include <sstream>

namespace gangway::ledger {

// Its host wrote the needs, and may be hostile.
PagePools huge_pages_of(const proto::GuestDefinition& guest) {
  constexpr std::string_view kKind = "huge ";
  PagePools huge;
  for (const std::string& need : guest.libvirt().needs()) {
    if (!need.starts_with(kKind)) continue;
    uint64_t page_bytes = 0, bytes = 0;
    std::istringstream(need.substr(kKind.size())) >> page_bytes >> bytes;
    if (page_bytes > kPageSize && std::has_single_bit(page_bytes))
      huge.bytes[page_bytes] +=
          static_cast<int64_t>(std::min(bytes, guest.memory_bytes() - huge.total()));
  }
  return huge;
}

}  // namespace gangway::ledger
