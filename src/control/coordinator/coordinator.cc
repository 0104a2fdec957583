#include "control/coordinator/coordinator.h"

#include <nlohmann/json.hpp>
#include <ranges>
#include "base/shutdown.h"

#include "control/coordinator/reconciler.h"
#include "control/places/old_holds.h"
#include "control/recover/old_domains.h"
#include "net/peer_revoked.h"

namespace gangway::control {
namespace {

constexpr Duration kLookEvery = 2s;
constexpr Duration kHandshakeWait = 750ms;  // for a coordinator whose heartbeats are missing

Task<size_t> count_silent(net::Network& network, const ledger::Ledger& ledger, Names racks) {
  size_t silent = 0;
  TaskGroup pings;
  for (const std::string& rack : racks) {
    pings.start([&]() -> Task<> {
      const proto::LeaderRecord* leader = ledger.leaders.find(rack);
      if (leader == nullptr || !co_await answers_ping(network, leader->host(), leader->address()))
        ++silent;
    });
  }
  co_await pings.join();
  co_return silent;
}

// That host does not know it, unless its own list was renewed too.
Task<bool> is_revoked(etcd::Client& etcd, std::string control_host) {
  if (etcd.is_revoked(control_host)) co_await etcd.health();  // it may have a new certificate
  co_return etcd.is_revoked(control_host);
}

Task<> consider_taking_over(net::Network& network, Records& records, ledger::Election& election) {
  const ledger::Ledger& ledger = records.ledger;
  const ledger::Term term{ledger.elections.revision(ledger::Ledger::kCoordinator)};
  if (election.coordinator() != nullptr &&
      co_await is_revoked(ledger.etcd, election.coordinator()->name())) {
    spdlog::warn("the coordinator's certificate is revoked");
    co_return co_await election.take_over(term, {});
  }
  const auto [silence, revision] =
      value_at(records.unreachable_racks.readable(), kUnreachableRacks);
  if (silence.term() != ledger.elections.revision(ledger::Ledger::kCoordinator)) co_return;
  const Names missed(silence.racks().begin(), silence.racks().end());
  if (co_await count_silent(network, ledger, missed) == missed.size()) co_return;

  // A rack that has only just come back is about to answer the coordinator too.
  const auto has_changed = [&] {
    return records.unreachable_racks.revision(kUnreachableRacks) != revision;
  };
  if (co_await records.ledger.cache.changed().until(has_changed, now() + RackLinks::kTimeout)) {
    co_return;
  }
  const auto all = std::views::keys(ledger.leaders.readable());
  const size_t silent = co_await count_silent(network, ledger, {all.begin(), all.end()});
  if (silent >= missed.size()) co_return;
  spdlog::warn("the coordinator cannot reach {}, and this host can do better", listed(missed));
  etcd::Transaction grounds;
  records.unreachable_racks.expect(grounds, kUnreachableRacks, revision);
  co_await election.take_over(ledger::Term{silence.term()}, std::move(grounds));
}

// Replaces a coordinator that can reach the store but not the racks. That coordinator cannot tell
// its state from racks that are off, so it does not resign. It only writes to the ledger which
// racks' leaders are silent. This host takes over if more of them answer here. A rack that no host
// can reach therefore causes no election.
Task<> stand_by(net::Network& network, Records& records, ledger::Election& election) {
  for (;;) {
    co_await sleep(kLookEvery);
    if (election.term() || !election.why_unfit().empty()) continue;
    if (const auto error = co_await try_await(consider_taking_over(network, records, election))) {
      spdlog::warn("standing by: {}", error->what());
    }
  }
}

// After a reboot, either daemon of a machine may be the first to return. So a host stays listed
// until it is seen in a boot that is not this one. One that is forgotten stays while it is
// cordoned, since its machine may have been called safe to switch off.
void note_housemates(const ledger::Ledger& ledger, const std::string& boot_id,
                     proto::ControlSettings& own) {
  std::map<std::string, std::string> before;
  for (const auto& mate : own.housemates()) before[mate.host()] = mate.boot_id();
  own.set_boot_id(boot_id);
  auto& mates = *own.mutable_housemates();
  const auto goes = [&](const proto::ControlSettings::Housemate& mate) {
    return ledger.hosts.find(mate.host()) != nullptr ||
           (!value_at(ledger.places.readable(), mate.host()).record.cordoned() &&
            !ledger.places.unreadable().contains(mate.host()) &&
            !ledger.hosts.unreadable().contains(mate.host()));
  };
  mates.erase(std::remove_if(mates.begin(), mates.end(), goes), mates.end());
  for (const auto& [host, stored] : ledger.hosts.readable()) {
    const std::string& boot = stored.record.boot_id();
    if (boot.empty() || (boot != boot_id && boot != value_at(before, host))) continue;
    proto::ControlSettings::Housemate& mate = *own.add_housemates();
    mate.set_host(host);
    mate.set_boot_id(boot);
  }
}

// Throws if the store's member of this name is on another machine. This one has then been replaced,
// or has yet to take that one's place.
Task<> check_has_the_member(etcd::Client& etcd, std::string name, std::string address) {
  using nlohmann::json;
  if (address.empty()) co_return;
  const json listed = co_await etcd.call("/v3/cluster/member/list", "{}");
  const json own = json::array({"https://" + address});
  for (const json& member : listed.value("members", json::array())) {
    const json urls = member.value("clientURLs", own);
    if (member.value("name", "") != name || urls == own) continue;
    throw Error(Error::kConflict,
                "the store's member {} is at {}. If this machine was replaced, stop its daemons",
                name, urls.dump());
  }
}

}  // namespace

Coordinator::Coordinator(net::Network& network, ledger::Ledger& ledger, ledger::Election& election,
                         Settings settings)
    : network_(network), election_(election), own_settings_(std::move(settings)), records_(ledger) {
  network.router().on<proto::Ping>(net::Allow::kControl,
                                   [this](auto&, net::Call&) -> Task<proto::Done> {
                                     co_await catch_up();
                                     co_return proto::Done();
                                   });
  network.router().on<proto::AskShutdown>(
      net::Allow::kControl, [this](auto&, net::Call&) -> Task<proto::LastWork::Running> {
        proto::LastWork::Running system;
        if (!own_settings_.system_root.empty())
          system.set_going_down(sign_of_shutdown(own_settings_.system_root));
        co_return system;
      });
  election.answers = [this](std::string name) -> Task<bool> {
    const std::string address = value_at(records_.settings.readable(), name).record.address();
    net::ConnectionPtr connection;
    if (address.empty()) co_return true;
    if (co_await try_await(network_.dial(name, address, kHandshakeWait), connection))
      co_return false;
    connection->close("it has answered");
    co_return true;
  };
  election.why_unfit = std::bind_front(&Coordinator::why_unfit, this);
  // A record that goes may have become unreadable, which the table does not show yet.
  records_.settings.observe([this](auto&, const auto*, const auto* after) {
    if (after != nullptr) adopt_safest_settings();
  });
}

// Such a host keeps its old connections to the store, but clients can make no new one to it.
std::string Coordinator::why_unfit() const {
  net::Credentials& credentials = network_.credentials();
  if (credentials.expiry_unix_seconds() < unix_ms() / 1000)
    return "its certificate has expired; see `gangway certs`";
  if (credentials.is_revoked(credentials.identity())) return "its certificate is revoked";
  return replaced_because_;
}

// An unreadable record may be the strictest, so nothing is relaxed while there is one.
void Coordinator::adopt_safest_settings() {
  if (records_.settings.unreadable().empty()) settings_.copies = 0;
  for (const auto& [name, each] : all_settings()) {
    settings_.copies = std::max(settings_.copies, each.copies());
  }
  settings_.unknown.clear();
  for (const auto& [name, entry] : records_.settings.unreadable()) {
    if (!entry.replaced && name != network_.identity().name && is_control_host(name))
      settings_.unknown = records_.settings.key(name);
  }
}

// A host that has left the store's members is no control host any more.
bool Coordinator::is_control_host(const std::string& name) const {
  const etcd::Members& members = own_settings_.store_members;
  return members.contains(name) || !members.contains(network_.identity().name);
}

std::map<std::string, proto::ControlSettings> Coordinator::all_settings() const {
  const std::string& self = network_.identity().name;
  std::map<std::string, proto::ControlSettings> all;
  for (const auto& [name, stored] : records_.settings.readable()) {
    if (is_control_host(name)) all[name] = stored.record;
  }
  all[self].set_address(network_.address());
  all[self].set_member_address(own_settings_.member_address);
  all[self].set_rack(own_settings_.rack);
  all[self].set_copies(own_settings_.copies);
  all[self].set_has_nova(own_settings_.nova.has_value());
  return all;
}

std::vector<std::string> Coordinator::differing_settings() const {
  std::vector<std::string> copies, differing;
  bool copies_differ = false;
  std::map<bool, Names> by_nova;
  for (const auto& [name, each] : all_settings()) {
    copies.push_back(fmt::format("{} on {}", each.copies(), name));
    copies_differ |= each.copies() != settings_.copies;
    by_nova[each.has_nova()].insert(name);
  }
  if (copies_differ) {
    differing.push_back(
        fmt::format("control.copies is {}; the highest counts", fmt::join(copies, ", ")));
  }
  if (by_nova.size() > 1) differing.push_back("there is no [nova] on " + listed(by_nova[false]));
  return differing;
}

Task<Names> Coordinator::revoked_outside_the_store() {
  Names revoked;
  if (!own_settings_.member_address.empty()) co_return revoked;
  TaskGroup dials;
  for (const auto& each : all_settings()) {
    if (each.first == network_.identity().name) continue;
    dials.start([&, each]() -> Task<> {
      try {
        const net::ConnectionPtr connection =
            co_await network_.dial(each.first, each.second.address(), kHandshakeWait);
        connection->close("it has answered");
      } catch (const net::PeerRevoked&) {
        revoked.insert(each.first);
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it is not known to be revoked
      }
    });
  }
  co_await dials.join();
  co_return revoked;
}

// Again and again, since the store may be replaced.
Task<> Coordinator::publish_settings() {
  const std::string& self = network_.identity().name;
  for (std::string complaint;; co_await sleep(kLookEvery)) {
    co_await records_.ledger.cache.changed().until(
        [&] { return records_.ledger.cache.revision() != 0; });
    proto::ControlSettings own = all_settings().at(self);
    note_housemates(records_.ledger, own_settings_.boot_id, own);
    adopt_safest_settings();
    const proto::ControlSettings& stored = value_at(records_.settings.readable(), self).record;
    if (stored.SerializeAsString() == own.SerializeAsString() && replaced_because_.empty())
      continue;
    if (const auto error = co_await try_await(
            check_has_the_member(records_.ledger.etcd, self, own.member_address()))) {
      if (error->kind() == Error::kConflict) replaced_because_ = error->what();
      if (std::exchange(complaint, error->what()) != error->what())
        spdlog::warn("not publishing this host's settings: {}", complaint);
      continue;
    }
    replaced_because_.clear();
    etcd::Transaction transaction;
    records_.settings.renew(transaction, self, own);
    co_await try_await(records_.ledger.lineage.transact(std::move(transaction)));
  }
}

Task<> Coordinator::run() {
  ledger::WatchCache& cache = records_.ledger.cache;
  co_await cache.changed().until([&] { return cache.revision() != 0; });
  co_await refuse_old_moves(
      records_);  // first, while the other control hosts can still finish them
  spawn("standing by", stand_by(network_, records_, election_));
  spawn("publishing this host's settings", publish_settings());
  const OtherControls others = [this] {
    std::map<std::string, std::string> addresses;
    if (!own_settings_.member_address.empty()) {  // an external store's members have any names
      for (const auto& [name, member] : own_settings_.store_members) addresses[name] = "";
    }
    for (const auto& [name, settings] : all_settings()) addresses[name] = settings.address();
    addresses.erase(network_.identity().name);
    return addresses;
  };
  for (;;) {
    const ledger::Term term = co_await election_.win();
    adopt_safest_settings();
    const auto reconciler =
        std::make_shared<Reconciler>(settings_, records_, election_, term, network_);
    co_await convert_old_domains(reconciler->cluster, others);
    co_await convert_old_holds(records_, reconciler->cluster.term);
    reconciler_ = reconciler;
    co_await reconciler->serve();
    reconciler_.reset();
    spawn("ending a term", [reconciler] { return reconciler->cluster.term.join(); });
  }
}

bool Coordinator::leading() const { return reconciler_ && !reconciler_->cluster.term.over(); }

std::shared_ptr<Reconciler> Coordinator::reconciler() const {
  if (!leading()) throw not_leader();
  return reconciler_;
}

Task<std::shared_ptr<Reconciler>> Coordinator::confirmed_reconciler() {
  const auto confirmed = reconciler();  // no request outlasts the term in which it arrived
  co_await catch_up();
  co_await confirmed->cluster.term.settle_changes();
  if (confirmed != reconciler()) throw not_leader();
  co_return confirmed;
}

Task<std::shared_ptr<Reconciler>> Coordinator::informed_reconciler() {
  const auto confirmed = co_await confirmed_reconciler();
  co_await confirmed->cluster.inventory.await_loaded();
  co_return confirmed;
}

}  // namespace gangway::control
