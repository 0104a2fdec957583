#include "page/proof.h"

#include <fmt/format.h>

namespace gangway::page {

// A caller chooses the source's name, and must not be able to make this seed one whose results it
// knows.
Prover::Prover(const Fingerprinter& fingerprinter, std::string_view source,
               std::string_view destination) {
  const std::string text = fmt::format("{:016x} {} {}", fingerprinter.key(), destination, source);
  seed_ = load<uint64_t>(sha256(as_bytes(text)).bytes.data());
}

Proof Prover::operator()(const Digest& digest) const {
  return static_cast<Proof>(hash_text(as_text(digest.bytes), seed_));
}

}  // namespace gangway::page
