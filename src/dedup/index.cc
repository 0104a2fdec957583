#include "dedup/index.h"

namespace gangway::dedup {

// Rendezvous hashing with bounded loads.
std::vector<uint16_t> deal_shares(const std::vector<std::string>& hosts) {
  if (hosts.empty()) return {};
  const size_t most = kShares * 9 / 8 / hosts.size() + 1;
  std::vector<size_t> load(hosts.size());
  std::vector<uint16_t> owners(kShares);
  for (size_t share = 0; share < kShares; ++share) {
    uint64_t best = 0;
    for (size_t host = 0; host < hosts.size(); ++host) {
      const uint64_t score = page::hash_text(hosts[host], share);
      if (load[host] < most && score >= best) {
        best = score;
        owners[share] = host;
      }
    }
    ++load[owners[share]];
  }
  return owners;
}

std::optional<Index::Entry> Index::claim(page::Name name, Host claimant,
                                         std::optional<Entry> failed) {
  Entry& entry = entries_[name];
  if (entry.holder != 0 && entry != failed) return entry;
  entry = {claimant, static_cast<uint16_t>(entry.generation + 1)};
  return std::nullopt;
}

void Index::announce(page::Name name, Host holder, bool stored) {
  Entry& entry = entries_[name];
  if (entry.holder == 0 || stored) entry.holder = holder;
}

void Index::drop(size_t share) { ByName<Entry>::Share().swap(entries_.share(share)); }

}  // namespace gangway::dedup
