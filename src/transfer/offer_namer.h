#pragma once

#include "page/digest_table.h"
#include "transfer/wire.h"

namespace gangway::transfer {

struct NamedPages {
  std::vector<PageNumber> pages;
  std::vector<page::Fingerprint> fingerprints;
  proto::Offer offer;  // with the pages, the attempt, the proofs and the ticket
};

// Works out the part of an offer that takes time for each page. Any thread, while nobody sets the
// hashes of those pages.
struct OfferNamer {
  const page::DigestTable& table;
  page::Fingerprinter fingerprinter;
  uint32_t attempt = 0;
  std::optional<std::string_view> ticket_key;  // if the destination may fetch from its neighbours
  std::optional<page::Prover> prover;          // if it may use pages that it has

  NamedPages name(std::vector<PageNumber> ascending) const;
};

}  // namespace gangway::transfer
