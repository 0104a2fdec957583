// A few bytes by which a source shows that it knows a page's digest, and not only its fingerprint,
// which any host of the destination's rack can list. Any thread.
//
// A proof is good for one source and one destination. So a host that is sent one, as a page's
// supposed holder, can neither fetch that page with it nor have another host offer it.
#pragma once

#include "page/digest.h"

namespace gangway::page {

using Proof = uint32_t;

class Prover {
 public:
  Prover() = default;
  Prover(const Fingerprinter& fingerprinter, std::string_view source, std::string_view destination);

  Proof operator()(const Digest& digest) const;

 private:
  uint64_t seed_ = 0;
};

}  // namespace gangway::page
