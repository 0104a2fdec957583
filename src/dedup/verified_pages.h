#pragma once

#include <optional>
#include <vector>

#include "page/delta.h"
#include "page/proof.h"

namespace gangway::dedup {

using IndexList = std::vector<uint32_t>;  // indexes in some list of wanted fingerprints

// The elements at these indexes.
template <typename List>
auto select(const List& all, const IndexList& which) {
  std::vector<std::ranges::range_value_t<List>> chosen;
  chosen.reserve(which.size());
  for (const uint32_t i : which) chosen.push_back(all[i]);
  return chosen;
}

// Pages that have been hashed on this host, and found to have the fingerprints that were wanted.
struct VerifiedPages {
  Buffer bytes;
  std::vector<page::Hashes> hashes;
  IndexList which;
  Buffer packed;                         // `bytes` compressed, if they came that way
  std::vector<page::BlockMask> changes;  // if they came as deltas: against what the table says

  // Hashes `bytes`, and keeps the pages that have the fingerprints that `which` selects. Where
  // `tags` has a value other than 0, the low half of the page's tag must equal it too. Any thread.
  static VerifiedPages verify(Buffer bytes, IndexList which,
                              std::span<const page::Fingerprint> fingerprints,
                              const page::Fingerprinter& fingerprinter,
                              std::span<const uint64_t> tags = {});
  // The same for pages that came compressed. They may lie in `room`. Throws Error::kCorrupt.
  static VerifiedPages unpack(Buffer packed, IndexList which,
                              std::span<const page::Fingerprint> fingerprints,
                              const page::Fingerprinter& fingerprinter, const Buffer& room = {});

  // The same for a neighbour's reply, which lists indexes in `asked`. Nothing if it is garbled.
  static std::optional<VerifiedPages> unpack_listed(Buffer packed, const IndexList& listed,
                                                    const IndexList& asked,
                                                    std::span<const page::Fingerprint> fingerprints,
                                                    const page::Fingerprinter& fingerprinter);

  // Takes out the pages whose proofs are wrong or missing, and returns their part of `which`.
  IndexList remove_unproven(std::span<const page::Proof> proofs, const page::Prover& prover);

  size_t size() const { return which.size(); }
  Bytes operator[](size_t i) const { return page::page_at(bytes.span(), i); }
};

}  // namespace gangway::dedup
