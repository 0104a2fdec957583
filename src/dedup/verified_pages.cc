#include "dedup/verified_pages.h"

#include "base/error.h"
#include "page/compression.h"

namespace gangway::dedup {

VerifiedPages VerifiedPages::verify(Buffer bytes, IndexList which,
                                    std::span<const page::Fingerprint> fingerprints,
                                    const page::Fingerprinter& fingerprinter,
                                    std::span<const uint64_t> tags) {
  std::vector<page::Hashes> hashes = page::hash_pages(bytes.span());
  size_t good = 0;
  for (size_t i = 0; i < which.size(); ++i) {
    if (which[i] >= fingerprints.size() ||
        fingerprinter(hashes[i].digest) != fingerprints[which[i]])
      continue;
    if (!tags.empty() && tags[i] != 0 && tags[i] != hashes[i].tag.low) continue;
    if (good != i) {
      page::copy_page(page::page_at(bytes.span(), i), page::page_at(bytes.span(), good));
      hashes[good] = hashes[i];
      which[good] = which[i];
    }
    ++good;
  }
  hashes.resize(good);
  which.resize(good);
  return {bytes.slice(0, good * kPageSize), std::move(hashes), std::move(which)};
}

VerifiedPages VerifiedPages::unpack(Buffer packed, IndexList which,
                                    std::span<const page::Fingerprint> fingerprints,
                                    const page::Fingerprinter& fingerprinter, const Buffer& room) {
  const size_t count = which.size();
  VerifiedPages pages = verify(page::decompress(packed, count * kPageSize, room), std::move(which),
                               fingerprints, fingerprinter);
  if (pages.size() == count) pages.packed = std::move(packed);
  return pages;
}

std::optional<VerifiedPages> VerifiedPages::unpack_listed(
    Buffer packed, const IndexList& listed, const IndexList& asked,
    std::span<const page::Fingerprint> fingerprints, const page::Fingerprinter& fingerprinter) {
  IndexList sent;
  std::vector<bool> seen(asked.size());
  for (const uint32_t k : listed) {
    if (k >= asked.size() || seen[k]) return std::nullopt;
    seen[k] = true;
    sent.push_back(asked[k]);
  }
  try {
    return unpack(std::move(packed), std::move(sent), fingerprints, fingerprinter);
  } catch (const Error&) {
    return std::nullopt;
  }
}

IndexList VerifiedPages::remove_unproven(std::span<const page::Proof> proofs,
                                         const page::Prover& prover) {
  GANGWAY_CHECK(packed.empty() && changes.empty());
  IndexList unproven;
  size_t good = 0;
  for (size_t i = 0; i < size(); ++i) {
    if (which[i] >= proofs.size() || proofs[which[i]] != prover(hashes[i].digest)) {
      unproven.push_back(which[i]);
      continue;
    }
    if (good != i) {
      page::copy_page(page::page_at(bytes.span(), i), page::page_at(bytes.span(), good));
      hashes[good] = hashes[i];
      which[good] = which[i];
    }
    ++good;
  }
  hashes.resize(good);
  which.resize(good);
  bytes = bytes.slice(0, good * kPageSize);
  return unproven;
}

}  // namespace gangway::dedup
