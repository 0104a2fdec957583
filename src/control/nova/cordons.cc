#include "control/nova/cordons.h"

namespace gangway::control {
namespace {

constexpr std::string_view kReason = "Gangway has cordoned ";
constexpr Duration kRest = 500ms;
constexpr Duration kLookAgain = 15s;  // others may have enabled a service
constexpr size_t kAtOnce = 8;

}  // namespace

std::string cordon_of(const nova::ComputeService& service) {
  const bool is_own = service.is_disabled && service.reason.starts_with(kReason);
  return is_own ? service.reason.substr(kReason.size()) : "";
}

Names hosts_with_namesakes(const ClusterView& cluster) {
  std::map<std::string_view, std::string> named;
  Names found;
  for (const auto& [host, stored] : cluster.ledger.hosts.readable()) {
    const std::string& name = cluster.inventory.listing(host).nova.host();
    if (name.empty() || !cluster.racks.live(host)) continue;
    if (const auto [first, is_new] = named.try_emplace(name, host); !is_new)
      found.insert({host, first->second});
  }
  return found;
}

bool NovaCordons::lags_at(const std::string& host) const {
  return !cluster_.inventory.listing(host).nova.host().empty() &&
         (!told_ || told_->contains(host) != cluster_.records.cordoned(host));
}

void NovaCordons::step(const Changes& changes) {
  if (changes.places) next_look_ = now();
  if (changes.places || changes.drains) next_comparison_ = now();
  if (!cluster_.is_polled() || !telling_.is_due() || now() < next_comparison_) return;
  next_comparison_ = now() + kRest;
  const auto lags = [&](const auto& host) { return lags_at(host.first); };
  if (now() < next_look_ && std::ranges::none_of(cluster_.ledger.hosts.readable(), lags)) return;
  next_look_ = now() + kLookAgain;
  cluster_.term.start("telling Nova of the cordons", telling_.run(0s, [this]() -> Task<> {
    const auto error = co_await try_await(tell_nova());
    const std::string text = error ? error->what() : "";
    if (std::exchange(error_, text) != text && error)
      spdlog::warn("telling Nova of the cordons: {}", text);
    cluster_.term.wake();
  }));
}

Task<> NovaCordons::tell_nova() {
  const auto services = co_await cloud_.services();
  const Names doubtful = hosts_with_namesakes(cluster_);
  Names cordoned;
  std::string unreached;                                     // a host whose cell is down
  std::vector<std::pair<std::string, std::string>> changes;  // a service, and its reason if any
  for (const auto& [host, stored] : cluster_.ledger.hosts.readable()) {
    const std::string& name = cluster_.inventory.listing(host).nova.host();
    if (name.empty() || !cluster_.records.cordoned(host)) continue;
    if (services.contains(name) && services.at(name).id.empty()) {
      unreached = name;
      continue;
    }
    cordoned.insert(host);
    if (doubtful.contains(host)) continue;
    const nova::ComputeService& service = value_at(services, name);
    if (!service.id.empty() && (!service.is_disabled || service.is_disabled_by_itself()))
      changes.emplace_back(service.id, std::string(kReason) + host);
  }
  for (const auto& [name, service] : services) {
    const std::string host = cordon_of(service);
    if (!host.empty() && !cluster_.records.cordoned(host) && cluster_.ledger.hosts.find(host))
      changes.emplace_back(service.id, "");
  }
  co_await for_each_index(changes.size(), kAtOnce, [&](size_t i) -> Task<> {
    if (cluster_.term.over()) throw not_leader();
    const auto& [service, reason] = changes[i];
    co_await (reason.empty() ? cloud_.enable(service) : cloud_.disable(service, reason));
  });
  told_ = std::move(cordoned);
  if (!unreached.empty())
    throw Error(Error::kUnknown, "Nova cannot reach the cell of {}", unreached);
}

}  // namespace gangway::control
