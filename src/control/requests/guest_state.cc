#include "control/requests/guest_state.h"

#include "base/names.h"
#include "ledger/rules/guests.h"

namespace gangway::control {
namespace {

using proto::GuestRecord;
using proto::Standstill;

// A host tells the ledger at once that a guest has started, but its leader is asked only now and
// then.
constexpr Duration kReportsLag = 4s;

GuestState describe(Standstill::Why why, const std::string& host) {
  switch (why) {
    case Standstill::ENDED:
      return {"stopped", fmt::format("its process has ended, and {} has yet to report that", host)};
    case Standstill::MOVE:
      return {"paused", fmt::format("a move has paused it, and {} has not been able to resume it; "
                                    "see that host's log",
                                    host)};
    case Standstill::DISK_ERROR:
      return {"paused", "libvirt has paused it for an error of a disk; see `virsh domblkerror`"};
    case Standstill::LIBVIRT:
      return {"paused", "libvirt has it paused or crashed; see `virsh domstate --reason`"};
    case Standstill::SUSPENDED:
      return {"suspended", "its user has suspended it"};
    case Standstill::LIBVIRT_SILENT:
      return {"unknown", fmt::format("its QEMU is alive, but libvirt on {} does not answer", host)};
    default:
      return {"unknown", host + " has not been able to make sure that it runs; see its log"};
  }
}

std::string what_restore_waits_for(const Records& records, const proto::GuestRecord& guest) {
  const auto& holders = guest.image().hosts();
  const std::string& rack = records.rack_of(guest.owner());
  const auto is_near = [&](const std::string& host) { return records.rack_of(host) == rack; };
  if (holders.empty() || std::ranges::any_of(holders, is_near))
    return "it waits for its image to be read";
  std::string text = fmt::format("it waits for its image to cross from {}, under the cap",
                                 records.rack_of(holders[0]));
  for (const std::string& host : holders) {
    const proto::DrainRecord* drain = records.drain_of(host);
    if (drain == nullptr || drain->state() == proto::DrainRecord::PAUSED) continue;
    return fmt::format("{} of drain {} ({}); see `gangway drains set-cap`", text,
                       drain->gang().id(), format_bit_rate(drain->cap_bits_per_second()));
  }
  return text;
}

}  // namespace

GuestState state_of(const Reconciler& reconciler, const GuestRecord& guest) {
  const RackLinks& racks = reconciler.cluster.racks;
  const std::string& host = guest.owner();
  const auto state = guest.state() == GuestRecord::RUNNING ? guest.starting() : guest.state();
  if (state == GuestRecord::STOPPED || state == GuestRecord::FAILED) return {state_name(state)};
  // The record follows at once, unless the hosts dispute the store.
  if (std::string proof = reconciler.fencing.evidence(guest); !proof.empty()) {
    if (state != GuestRecord::RUNNING) return {state_name(state), std::move(proof)};
    return {"unknown", proof + ", and its record has not followed yet; see `gangway status`"};
  }
  if (reconciler.cluster.ledger.hosts.unreadable().contains(host))
    return {"unknown", "its host's record in the store cannot be read; see docs/store.md"};
  if (racks.unreachable(host)) return {state_name(state), host + " does not answer"};
  if (state == GuestRecord::RESTORING)
    return {state_name(state), what_restore_waits_for(reconciler.cluster.records, guest)};
  if (state != GuestRecord::RUNNING)
    return {state_name(state), host + " has not yet reported that this is done"};
  if (now() < reconciler.cluster.records.started_at(guest.definition().name()) + kReportsLag)
    return {state_name(state)};
  const auto& standstills = racks.health(host).standstills;
  const auto found = standstills.find(checksum_of_name(guest.definition().name()));
  if (found != standstills.end()) return describe(found->second, host);
  if (standstills.size() < ledger::kMaxStandstills) return {state_name(state)};
  return {"unknown", host + " has more guests that do not run than it can tell of"};
}

std::map<std::string, uint32_t> count_states(const Reconciler& reconciler) {
  const ClusterView& cluster = reconciler.cluster;
  std::map<std::string, uint32_t> counts;
  for (const auto& [state, guests] : cluster.records.states()) counts[state_name(state)] = guests;
  Names doubtful;
  for (const auto& [host, entry] : cluster.ledger.hosts.unreadable()) doubtful.insert(host);
  for (const auto& [host, stored] : cluster.ledger.hosts.all()) {
    if (!cluster.racks.live(host) || !cluster.racks.health(host).standstills.empty())
      doubtful.insert(host);
  }
  for (const std::string& host : doubtful) {
    for (const std::string& name : cluster.ledger.guests_of(host)) {
      const GuestRecord& guest = *cluster.ledger.guests.find(name);
      if (guest.owner() != host || guest.state() != GuestRecord::RUNNING) continue;
      --counts[state_name(guest.state())];
      ++counts[state_of(reconciler, guest).state];
    }
  }
  counts["unreadable"] = cluster.ledger.guests.unreadable().size();
  std::erase_if(counts, [](const auto& entry) { return entry.second == 0; });
  return counts;
}

}  // namespace gangway::control
