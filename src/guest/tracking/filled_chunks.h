#pragma once

#include <map>

#include "guest/memory.h"
#include "page/digest_table.h"

namespace gangway::guest {

// How far a check stays behind a transfer, besides the offers that are open. Those may overtake
// each other on their way. A longer distance leaves more to be read after the last page.
constexpr size_t kPagesBehindTransfer = 128 * kMiB / kPageSize;

// Guesses which chunks of an arriving guest have all their pages: those that no open offer
// names, and after whose last page many have arrived elsewhere. A wrong guess costs a fault for
// each later page, and a second read. A state machine without I/O.
class FilledChunks {
 public:
  // `in_offers` must outlive it.
  FilledChunks(size_t pages_behind, const page::PageSet& in_offers)
      : pages_behind_(pages_behind), in_offers_(in_offers) {}

  // Takes the pages that have arrived since the last call. Returns the chunks that now count as
  // filled, in order.
  std::vector<PageRange> after(const page::PageSet& arrived);

 private:
  const size_t pages_behind_;
  const page::PageSet& in_offers_;
  size_t arrived_ = 0;
  std::map<PageNumber, size_t> filling_;  // by its first page: `arrived_` at a chunk's last page
};

}  // namespace gangway::guest
