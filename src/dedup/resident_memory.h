#pragma once

#include "page/digest_table.h"

namespace gangway::dedup {

// Memory on this host from which pages may be copied instead of crossing the core. Its owner may
// overwrite it or go away at any time, so whatever is read from it is hashed. Loop only, except for
// read().
class ResidentMemory {
 public:
  using Visitor = std::function<Task<>(const page::DigestTable& table, const page::PageSet& stale)>;

  virtual ~ResidentMemory() = default;

  // Empty if its pages may be shared with other tenants.
  virtual std::string_view isolated_tenant() const = 0;
  // Calls `visit` while nobody changes the hashes. It does nothing if the memory is about to go.
  virtual Task<> visit_hashes(Visitor visit) = 0;

  // Keeps the memory readable while the result is held. Returns null once the memory has gone.
  virtual std::shared_ptr<const void> pin() const = 0;
  // Copies these pages into consecutive pages of `into`. Any thread, while it is pinned.
  virtual void read(std::span<const PageNumber> pages, MutableBytes into) const = 0;
};

using Residents = std::vector<std::shared_ptr<ResidentMemory>>;
using ListResidents = std::function<Residents()>;  // the guests that run on this host
using ResidentId = uint32_t;                       // from 1; 0 is nobody

struct ResidentPage {
  ResidentId resident = 0;
  PageNumber page = 0;

  explicit operator bool() const { return resident != 0; }
  bool operator==(const ResidentPage&) const = default;
};

}  // namespace gangway::dedup
