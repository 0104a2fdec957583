#include "control/recover/guest_state.h"

#include "base/names.h"
#include "control/recover/domain_troubles.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/restarts.h"
#include "ledger/rules/uncommitted.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

using proto::GuestRecord;
using proto::Standstill;

// A host tells the ledger at once that a guest has started, but its leader is asked only now and
// then.
constexpr Duration kReportsLag = 4s;

constexpr Duration kUsualArrival = 3s;  // from a domain's handover until it is reported to run

struct GuestState {
  std::string state;  // these two as in api::Vm
  std::string note;
};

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

// Why the host has not seen the guest run for some seconds, if it says so.
std::optional<Standstill::Why> standstill_of(const RackLinks& racks,
                                             const proto::GuestDefinition& guest,
                                             const std::string& host) {
  const auto& standstills = racks.health(host).standstills;
  if (standstills.empty()) return std::nullopt;
  std::vector<std::string> keys{guest.name()};
  // A host names a domain by its UUID, unless it has only heard of it from the ledger.
  if (guest.has_libvirt()) keys = {guest.libvirt().uuid(), guest.name()};
  for (const std::string& key : keys) {
    const auto found = standstills.find(checksum_of_name(key));
    if (found != standstills.end()) return found->second;
  }
  return std::nullopt;
}

// A host's list goes with its boot, so only a record can be of a guest that is lost.
std::string loss_of(const ClusterView& cluster, const GuestRecord& guest) {
  return guest.boot_id().empty() ? "" : cluster.fencing.evidence(guest);
}

GuestState state_of(const ClusterView& cluster, const GuestRecord& guest) {
  const RackLinks& racks = cluster.racks;
  const std::string& host = guest.owner();
  const auto state = guest.state() == GuestRecord::RUNNING ? guest.starting() : guest.state();
  if (guest.definition().libvirt().is_shut_off())
    return {"stopped", "its definition is being moved"};
  if (state == GuestRecord::STOPPED || state == GuestRecord::FAILED) return {state_name(state)};
  // The record follows at once, unless the hosts dispute the store.
  if (std::string proof = loss_of(cluster, guest); !proof.empty()) {
    if (state != GuestRecord::RUNNING) return {state_name(state), std::move(proof)};
    return {"unknown", proof + ", and its record has not followed yet; see `gangway status`"};
  }
  if (cluster.ledger.hosts.unreadable().contains(host))
    return {"unknown", "its host's record in the store cannot be read; see docs/store.md"};
  if (racks.unreachable(host)) return {state_name(state), host + " does not answer"};
  if (state == GuestRecord::RESTORING)
    return {state_name(state), what_restore_waits_for(cluster.records, guest)};
  if (state != GuestRecord::RUNNING)
    return {state_name(state), host + " has not yet reported that this is done"};
  if (now() < cluster.records.started_at(guest.definition().name()) + kReportsLag)
    return {state_name(state)};
  if (const auto why = standstill_of(racks, guest.definition(), host)) return describe(*why, host);
  // A host tells of no standstill of a domain that ended between its last list and that failure.
  if (guest.definition().has_libvirt() && !cluster.inventory.error(host).empty())
    return {"unknown", fmt::format("{} gives no list of its domains ({})", host,
                                   cluster.inventory.error(host))};
  if (racks.health(host).standstills.size() < ledger::kMaxStandstills) return {state_name(state)};
  return {"unknown", host + " has more guests that do not run than it can tell of"};
}

std::string state_of(const Trouble& trouble) { return trouble.is_down ? "stopped" : "unknown"; }

// A domain that waits for its move to be settled is described by that trouble.
std::vector<api::Vm> describe_missing(const ClusterView& cluster,
                                      const std::map<std::string, Trouble>& troubles) {
  Names troubled, names;
  for (const auto& [name, trouble] : troubles) troubled.insert(trouble.domain.libvirt().uuid());
  std::vector<api::Vm> vms;
  for (const auto& [domain, host, text, is_down] : cluster.rosters.missing()) {
    if (troubled.contains(domain.uuid()) || !cluster.records.moving_as(domain.uuid()).empty())
      continue;
    const GuestRecord* namesake = cluster.records.guest(domain.guest());
    if (namesake != nullptr && namesake->definition().libvirt().uuid() == domain.uuid()) continue;
    const bool is_taken = namesake != nullptr || troubles.contains(domain.guest()) ||
                          !names.insert(domain.guest()).second;
    proto::LibvirtDomain libvirt;
    libvirt.set_name(domain.guest());
    libvirt.set_uuid(domain.uuid());
    api::Vm& vm = vms.emplace_back();
    vm.set_name(is_taken ? ledger::unique_name(libvirt) : domain.guest());
    vm.set_uuid(domain.uuid());
    vm.set_kind("libvirt");
    vm.set_host(host);
    vm.set_rack(cluster.records.rack_of(host));
    vm.set_state(is_down ? "stopped" : "unknown");
    if (!is_down && !cluster.racks.live(host)) vm.set_note(host + " does not answer");
    vm.set_last_error(text);
    vm.set_memory_bytes(domain.memory_bytes());
    vm.set_vcpus(domain.vcpus());
    vm.set_tenant(domain.tenant());
    vm.set_group(domain.group());
  }
  return vms;
}

}  // namespace

std::vector<api::Vm> describe_missing(const ClusterView& cluster) {
  return describe_missing(cluster, find_troubles(cluster));
}

const GuestRecord& existing(const Records& records, const std::string& name) {
  if (const auto* guest = records.guest(name)) return *guest;
  records.ledger.guests.require_readable(name);
  throw Error(Error::kNotFound, "there is no guest {}; `gangway vm list` lists them", name);
}

api::Vm describe_guest(const ClusterView& cluster, const GuestRecord& guest) {
  api::Vm vm;
  const proto::GuestDefinition& definition = guest.definition();
  vm.set_name(definition.name());
  vm.set_rack(cluster.records.rack_of(guest.owner()));
  vm.set_host(guest.owner());
  const GuestState seen = state_of(cluster, guest);
  vm.set_state(seen.state);
  vm.set_note(seen.note);
  if (!definition.has_libvirt()) vm.set_epoch(guest.epoch());
  vm.set_destination(guest.move().destination());
  vm.set_memory_bytes(definition.memory_bytes());
  vm.set_vcpus(definition.vcpus());
  vm.set_tenant(definition.tenant());
  vm.set_group(definition.group());
  vm.set_kind(definition.has_libvirt() ? "libvirt" : "emulated");
  if (const auto* image = ledger::committed_image(guest))
    *vm.mutable_image_hosts() = image->hosts();
  vm.set_uncommitted_source(guest.uncommitted().move().source());
  vm.set_last_error(ledger::trouble_of(guest));
  const Duration awaited = (unix_ms() - guest.uncommitted().move().handed_over_unix_ms()) * 1ms;
  if (guest.state() == GuestRecord::RUNNING && ledger::awaits_arrival(guest) &&
      awaited > kUsualArrival) {
    vm.set_state("arriving");
    vm.set_last_error(guest.owner() + " has not reported that it runs and is defined there");
  }
  vm.set_isolated(definition.isolated());
  vm.set_uuid(definition.libvirt().uuid());
  vm.set_unmovable(ledger::why_it_must_stay(definition));
  // The record of a lost guest says that it runs for as long as the store is in doubt.
  const std::string loss = loss_of(cluster, guest);
  if (guest.state() == GuestRecord::RUNNING && !loss.empty() &&
      ledger::is_disputed(cluster.ledger)) {
    vm.set_state(state_name(GuestRecord::STOPPED));
    vm.set_last_error(loss + "; it waits for a store that the hosts trust");
  }
  return vm;
}

api::VmList describe_guests(const ClusterView& cluster) {
  api::VmList list;
  std::map<std::string, Trouble> troubles = find_troubles(cluster);
  for (api::Vm& vm : describe_missing(cluster, troubles)) *list.add_vms() = std::move(vm);
  const std::map<std::string, Names> doubled = cluster.inventory.doubled();
  for (const GuestRecord* guest : cluster.records.guests()) {
    api::Vm& vm = *list.add_vms() = describe_guest(cluster, *guest);
    const auto trouble = troubles.extract(vm.name());
    if (trouble && trouble.mapped().domain.libvirt().uuid() == vm.uuid())
      vm.set_last_error(trouble.mapped().text);
    if (const Names& hosts = value_at(doubled, vm.name()); !hosts.empty()) {
      vm.set_last_error(describe_doubled(hosts));
    }
  }
  for (const auto& [name, trouble] : troubles) {
    api::Vm& vm = *list.add_vms() =
        describe_guest(cluster, *running_on(trouble.host, trouble.domain));
    vm.set_state(state_of(trouble));
    vm.set_last_error(trouble.text);
  }
  for (const auto& [name, entry] : cluster.ledger.guests.unreadable()) {
    api::Vm& vm = *list.add_vms();
    vm.set_name(name);
    vm.set_state("unreadable");
    vm.set_last_error("its record in the store cannot be read; see docs/store.md");
  }
  std::sort(list.mutable_vms()->pointer_begin(), list.mutable_vms()->pointer_end(),
            [](const api::Vm* a, const api::Vm* b) { return a->name() < b->name(); });
  return list;
}

std::map<std::string, uint32_t> count_states(const ClusterView& cluster) {
  std::map<std::string, uint32_t> counts;
  for (const auto& [state, guests] : cluster.records.states()) counts[state_name(state)] = guests;
  Names doubtful;
  for (const auto& [host, entry] : cluster.ledger.hosts.unreadable()) doubtful.insert(host);
  for (const auto& [host, stored] : cluster.ledger.hosts.readable()) {
    if (!cluster.racks.live(host) || !cluster.racks.health(host).standstills.empty() ||
        !cluster.inventory.error(host).empty()) {
      doubtful.insert(host);
    }
  }
  for (const std::string& host : doubtful) {
    for (const std::string& name : cluster.records.guests_of(host)) {
      const GuestRecord& guest = *cluster.records.guest(name);
      if (guest.owner() != host || guest.state() != GuestRecord::RUNNING) continue;
      --counts[state_name(guest.state())];
      ++counts[state_of(cluster, guest).state];
    }
  }
  const std::map<std::string, Trouble> troubles = find_troubles(cluster);
  for (const api::Vm& vm : describe_missing(cluster, troubles)) ++counts[vm.state()];
  for (const auto& [name, trouble] : troubles)
    counts[state_of(trouble)] += cluster.records.guest(name) == nullptr;
  counts["unreadable"] = cluster.ledger.guests.unreadable().size();
  std::erase_if(counts, [](const auto& entry) { return entry.second == 0; });
  return counts;
}

bool may_be_shut_down(const ClusterView& cluster, const std::string& guest) {
  const Records& records = cluster.records;
  const proto::GuestRecord* record = records.guest(guest);
  if (record == nullptr || record->has_move() || record->has_uncommitted()) return false;
  const proto::GuestDefinition& definition = record->definition();
  return definition.has_libvirt() && definition.libvirt().manager().empty() &&
         definition.tenant() != definition.libvirt().uuid() &&  // invalid labels may hide a manager
         !definition.libvirt().is_transient() &&                // it could not be started again
         value_at(records.groups.readable(), definition.group()).record.shut_down() &&
         describe_guest(cluster, *record).state() != "suspended";  // it would not see the button
}

}  // namespace gangway::control
