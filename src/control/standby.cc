#include "control/standby.h"

#include <ranges>

#include "control/rack_links.h"

namespace gangway::control {
namespace {

constexpr Duration kLookEvery = 2s;

Task<> hail(net::Network& network, proto::LeadRecord lead) {
  const net::ConnectionPtr connection = co_await network.dial(lead.host(), lead.address());
  const auto call = [&]() -> Task<> { co_await connection->call<proto::Done>(proto::Hail()); };
  const auto error = co_await attempt(call());
  connection->close("the ping has been answered");
  if (error) throw Error(*error);
}

Task<size_t> count_silent(net::Network& network, const ledger::Ledger& ledger, Names racks) {
  size_t silent = 0;
  Group hails;
  for (const std::string& rack : racks) {
    hails.start([&]() -> Task<> {
      const proto::LeadRecord* lead = ledger.leads.find(rack);
      if (lead == nullptr || co_await attempt(hail(network, *lead))) ++silent;
    });
  }
  co_await hails.join();
  co_return silent;
}

Task<> consider_taking_over(net::Network& network, Records& records, ledger::Election& election) {
  const ledger::Ledger& ledger = records.ledger;
  const auto [silence, revision] = value_at(records.silences.all(), kSilentRacks);
  if (silence.term() != ledger.offices.revision(ledger::Ledger::kCoordinator)) co_return;
  const Names missed(silence.racks().begin(), silence.racks().end());
  if (co_await count_silent(network, ledger, missed) == missed.size()) co_return;

  // A rack that has only just come back is about to answer the coordinator too.
  const auto has_changed = [&] { return records.silences.revision(kSilentRacks) != revision; };
  if (co_await records.ledger.replica.changed().until(has_changed, now() + RackLinks::kPatience)) {
    co_return;
  }
  const auto all = std::views::keys(ledger.leads.all());
  const size_t silent = co_await count_silent(network, ledger, {all.begin(), all.end()});
  if (silent >= missed.size()) co_return;
  spdlog::warn("the coordinator cannot reach {}, and this host can do better", listed(missed));
  etcd::Transaction grounds;
  records.silences.expect(grounds, kSilentRacks, revision);
  co_await election.take_over(ledger::Term{silence.term()}, std::move(grounds));
}

}  // namespace

Task<> stand_by(net::Network& network, Records& records, ledger::Election& election) {
  for (;;) {
    co_await sleep(kLookEvery);
    if (election.term()) continue;
    if (const auto error = co_await attempt(consider_taking_over(network, records, election))) {
      spdlog::warn("standing by: {}", error->what());
    }
  }
}

}  // namespace gangway::control
