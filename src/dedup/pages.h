#pragma once

#include <vector>

#include "page/digest.h"

namespace gangway::dedup {

using Which = std::vector<uint32_t>;  // indexes in some list of wanted names

// Pages that have been hashed on this host, and found to have the names that were wanted.
struct Pages {
  Buffer bytes;
  std::vector<page::Hashes> hashes;
  Which which;
  Buffer packed;  // `bytes` compressed, if they came that way

  // Keeps those of `bytes` that are what `which` says. Any thread.
  static Pages verify(Buffer bytes, Which which, std::span<const page::Name> names,
                      const page::Namer& namer);
  // The same for pages that came compressed. Throws Error::kCorrupt.
  static Pages unpack(Buffer packed, Which which, std::span<const page::Name> names,
                      const page::Namer& namer);

  size_t size() const { return which.size(); }
  Bytes operator[](size_t i) const { return page::page_at(bytes.span(), i); }
};

}  // namespace gangway::dedup
