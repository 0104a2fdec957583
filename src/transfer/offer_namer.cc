#include "transfer/offer_namer.h"

#include "ledger/rules/proofs.h"

namespace gangway::transfer {

NamedPages OfferNamer::name(std::vector<PageNumber> ascending) const {
  NamedPages named{.pages = std::move(ascending)};
  named.fingerprints.reserve(named.pages.size());
  for (const PageNumber page : named.pages) {
    named.fingerprints.push_back(fingerprinter(table.digest(page)));
    if (prover) named.offer.add_proofs((*prover)(table.digest(page)));
  }
  write_runs(named.pages, *named.offer.mutable_pages());
  named.offer.set_attempt(attempt);
  if (ticket_key && !named.pages.empty())
    named.offer.set_ticket(
        ledger::make_ticket(*ticket_key, fingerprinter.seed(), named.fingerprints));
  return named;
}

}  // namespace gangway::transfer
