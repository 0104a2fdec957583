#include "dedup/tenant_secrets.h"

namespace gangway::dedup {
namespace {

bool can_name_pages_of(const proto::Gang& terms, const std::string& dedup_domain) {
  return dedup_domain.empty() || terms.tenant_secrets().contains(dedup_domain);
}

void require_secret(const proto::Gang& terms, const std::string& dedup_domain) {
  if (can_name_pages_of(terms, dedup_domain)) return;
  throw Error(Error::kDenied, "this host has no part in moving isolated {} in drain {}",
              dedup_domain, terms.id());
}

}  // namespace

Task<proto::Gang> terms_for(ledger::Permissions& permissions, std::string gang,
                            std::string dedup_domain) {
  const auto access = co_await permissions.get(gang, [&](const proto::GangAccess& known) {
    return can_name_pages_of(known.gang(), dedup_domain);
  });
  require_secret(access->gang(), dedup_domain);
  co_return access->gang();
}

page::Fingerprinter fingerprinter_of(const proto::Gang& terms, std::string_view dedup_domain,
                                     uint32_t attempt) {
  const page::Fingerprinter plain(terms.secret(), terms.fingerprint_bytes(), dedup_domain, attempt);
  if (dedup_domain.empty()) return plain;
  const std::string isolated(dedup_domain);
  require_secret(terms, isolated);
  return plain.keyed(terms.tenant_secrets().at(isolated));
}

std::optional<page::Fingerprinter> find_fingerprinter(const proto::Gang& terms, uint64_t seed) {
  for (uint32_t attempt = 0; attempt < page::Fingerprinter::kMaxAttempts; ++attempt) {
    const auto has_that_seed = [&](std::string_view domain) {
      return page::Fingerprinter(terms.secret(), terms.fingerprint_bytes(), domain, attempt)
                 .seed() == seed;
    };
    if (has_that_seed("")) return fingerprinter_of(terms, "", attempt);
    for (const auto& [domain, secret] : terms.tenant_secrets()) {
      if (has_that_seed(domain)) return fingerprinter_of(terms, domain, attempt);
    }
  }
  return std::nullopt;
}

}  // namespace gangway::dedup
