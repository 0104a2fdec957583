// Three ways to say what a page holds. All functions here may be called from any thread.
//
//   Digest       SHA-256. The proof.
//   Tag          a secretly keyed checksum that never leaves this process. Many times faster, and
//                as safe for asking "is this still what was hashed?".
//   Fingerprint  a few keyed bytes of the digest, which stand for it in offers and claims. A hint.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace gangway::page {

struct Digest {
  std::array<uint8_t, 32> bytes{};  // all zero for the page of zeros

  bool is_zero() const { return *this == Digest{}; }
  bool operator==(const Digest&) const = default;
};

struct Tag {
  uint64_t low = 0;  // both zero for the page of zeros
  uint64_t high = 0;

  bool operator==(const Tag&) const = default;
};

struct Hashes {
  Digest digest;
  Tag tag;
};

Digest sha256(Bytes bytes);
Tag tag_of(const uint8_t* page);
// Of consecutive pages that nobody is writing, so that each digest and its tag agree.
std::vector<Hashes> hash_pages(Bytes pages);

inline MutableBytes page_at(MutableBytes pages, size_t index) {
  return pages.subspan(index * kPageSize, kPageSize);
}
inline void copy_page(Bytes from, MutableBytes to) {
  std::memcpy(to.data(), from.data(), kPageSize);
}

using Fingerprint = uint64_t;  // never 0

// Gives equal pages equal fingerprints, within one gang and one dedup domain: a set of tenants that
// may share pages.
//
// Only the lowest `fingerprint_bytes` of a fingerprint come from the page. The other bytes identify
// the domain and the attempt. Without them, one tenant's page could be taken for a damaged copy of
// another tenant's page, and be sent again.
class Fingerprinter {
 public:
  static constexpr uint32_t kMaxAttempts = 16;

  // Pages whose fingerprints collided are offered again under the next `attempt`.
  Fingerprinter(uint64_t gang_secret, uint32_t fingerprint_bytes, std::string_view isolated_tenant,
                uint32_t attempt = 0);
  // The same, but only those who know that secret can work out a page's fingerprint.
  Fingerprinter keyed(uint64_t tenant_secret) const;

  Fingerprint operator()(const Digest& digest) const;
  Fingerprint completed(uint64_t lowest_bytes) const { return mark_ | lowest_bytes; }
  bool could_give(Fingerprint fingerprint) const { return (fingerprint & ~mask_) == mark_; }
  uint64_t seed() const { return seed_; }  // names the domain and the attempt to other hosts
  uint64_t key() const { return key_; }    // the seed, unless it is keyed()

 private:
  Fingerprinter(uint64_t seed, uint32_t fingerprint_bytes);

  uint64_t seed_;
  uint64_t key_ = seed_;
  uint64_t mask_;
  uint64_t mark_;
};

// Stable, fast and not secret.
uint64_t hash_text(std::string_view text, uint64_t seed = 0);

}  // namespace gangway::page
