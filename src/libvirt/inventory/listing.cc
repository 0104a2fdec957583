#include "libvirt/inventory/listing.h"

#include "guest/process/procfs.h"
#include "libvirt/checks/foresight.h"
#include "libvirt/checks/huge_pages.h"
#include "libvirt/checks/keys.h"
#include "libvirt/checks/left_state.h"
#include "libvirt/checks/local_files.h"
#include "libvirt/checks/needs.h"
#include "libvirt/checks/next_boot.h"
#include "libvirt/checks/open_folders.h"
#include "libvirt/checks/qemu_devices.h"
#include "libvirt/checks/variables_links.h"
#include "libvirt/connection/status.h"
#include "libvirt/inventory/checkpoints.h"
#include "libvirt/inventory/definitions.h"
#include "libvirt/inventory/description.h"
#include "libvirt/qemu/inactive_disks.h"
#include "libvirt/storage/open_disks.h"
#include "libvirt/storage/servers.h"
#include "libvirt/storage/variables_file.h"

namespace gangway::libvirt {
namespace {

using guest::DomainHost;
using Motion = DomainHost::Motion;

// Each is a <domain>: as it runs, as a move would offer it, and as it would next start.
struct Versions {
  pugi::xml_node live;
  pugi::xml_node offered;
  pugi::xml_node next;
};

void add_needs(virConnectPtr connection, const Versions& xml, bool is_defined,
               const std::string& own_host, proto::LibvirtDomain& domain) {
  Needs host(connection);
  const pugi::xml_node running = domain.is_shut_off() ? pugi::xml_node() : xml.live;
  const NextBoot next_boot(connection, is_defined ? xml.next : pugi::xml_node(), running);
  if (domain.obstacle().empty()) domain.set_obstacle(next_boot.obstacle());
  // A running domain is described for each list, so its copies are read only when it leaves.
  std::set<std::string> needs = domain.is_shut_off() ? next_boot.read_copies() : host.of(xml.live);
  needs.insert(next_boot.needs().begin(), next_boot.needs().end());
  if (!domain.is_shut_off() &&
      xml.live.select_node("memoryBacking/hugepages|memoryBacking/source[@type='file']|devices/"
                           "memory/source/pagesize")) {
    for (const auto& [page_bytes, bytes] : huge_pages_of(find_process(domain)).bytes)
      needs.insert(fmt::format("huge {} {}", page_bytes, bytes));
  }
  if (!domain.is_shut_off() && has_process(domain)) {
    const auto arguments = guest::procfs::read(find_process(domain).pid(), "cmdline");
    needs.merge(device_needs_of(xml.live, arguments.value_or("")));
  }
  if (is_defined) {
    host.add_for_next_boot(xml.next, needs);
    needs.merge(key_needs_of(connection, xml.next, running));
  }
  domain.mutable_needs()->Add(needs.begin(), needs.end());
  // A destination checks the XML of both for itself. These needs foretell its answer.
  std::set<std::string> accesses = accesses_of(connection, xml.next);
  accesses.merge(accesses_of(connection, xml.offered));
  domain.mutable_needs()->Add(accesses.begin(), accesses.end());
  accesses.merge(needs);  // which have those of data files
  show_reach_of(accesses, own_host, domain);
  show_reach_of_state(own_host, xml.offered);
  if (variables_file_of(xml.next) != variables_file_of(xml.offered))
    show_reach_of_state(own_host, xml.next);
  add_foresight(connection, xml.live, xml.offered, xml.next, next_boot.copies(), domain);
}

// libvirt gives any stop in a migration job that reason, also in the job of a dry run. A migration
// that has saved the guest leaves another state in QEMU, and a move of Gangway's leaves its file.
bool was_suspended_in_a_job(DomainState known, virDomainPtr domain) {
  return known.state == VIR_DOMAIN_PAUSED && known.reason == VIR_DOMAIN_PAUSED_MIGRATION &&
         !has_lasting_job(virDomainGetName(domain)) &&
         !std::filesystem::exists(Path(kMoveFiles) / uuid_of(domain)) &&
         !is_left_by_migration(domain);
}

Motion motion_in(DomainState known, virDomainPtr domain) {
  const auto [state, reason] = known;
  const bool is_paused = state == VIR_DOMAIN_PAUSED;
  if (state == VIR_DOMAIN_SHUTOFF) return Motion::kShutOff;
  if ((is_paused && reason == VIR_DOMAIN_PAUSED_STARTING_UP) ||
      is_arriving(virDomainGetName(domain))) {
    return Motion::kArriving;
  }
  if (state == VIR_DOMAIN_RUNNING || state == VIR_DOMAIN_BLOCKED) return Motion::kRuns;
  if (state == VIR_DOMAIN_PMSUSPENDED || (is_paused && reason == VIR_DOMAIN_PAUSED_USER) ||
      was_suspended_in_a_job(known, domain)) {
    return Motion::kSuspended;
  }
  if (is_paused && reason == VIR_DOMAIN_PAUSED_IOERROR) return Motion::kDiskError;
  // An arrival that has just ended has no status either.
  return check(virDomainIsActive(domain)) != 0 ? Motion::kPausedOtherwise : Motion::kShutOff;
}

// libvirt's own files tell, since libvirt cannot even send an XML of over 4 MiB.
bool has_too_long_xml(const std::string& name) {
  constexpr size_t kRoomForAdditions = 64 * kKiB;  // of libvirt's and of a move
  return std::ranges::any_of(std::array{kStateDirectory, kDefinitions}, [&](const Path& directory) {
    std::error_code absent;
    const uintmax_t bytes = std::filesystem::file_size(directory / (name + ".xml"), absent);
    return !absent && bytes + kRoomForAdditions > kMaxXmlBytes;
  });
}

}  // namespace

Motion motion_of(const DomainHandle& domain) {
  return motion_in(state_of(domain.get()), domain.get());
}

// One call gives every domain with its state. libvirt needs neither a job nor QEMU for that.
std::vector<DomainHost::Listed> list(virConnectPtr connection) {
  virDomainStatsRecordPtr* records = nullptr;
  const size_t count =
      check(virConnectGetAllDomainStats(connection, VIR_DOMAIN_STATS_STATE, &records, 0));
  const auto owned = own(records, virDomainStatsRecordListFree);
  std::vector<DomainHost::Listed> listed;
  for (const virDomainStatsRecord* record : std::span(records, count)) {
    DomainState state;
    check(virTypedParamsGetInt(record->params, record->nparams, "state.state", &state.state));
    check(virTypedParamsGetInt(record->params, record->nparams, "state.reason", &state.reason));
    Motion motion = state.state == VIR_DOMAIN_RUNNING ? Motion::kRuns : Motion::kPausedOtherwise;
    try {
      motion = motion_in(state, record->dom);
    } catch (const Error& error) {
      if (error.kind() == Error::kNotFound) continue;  // it has just gone
      // A status file that cannot be read must not hide the other domains. describe() tells of it.
      if (error.kind() != Error::kUnknown || virConnectIsAlive(connection) != 1) throw;
    }
    listed.push_back({uuid_of(record->dom), virDomainGetName(record->dom), motion});
  }
  return listed;
}

std::optional<DomainHost::Description> describe(virConnectPtr connection, const std::string& uuid,
                                                const std::string& own_host,
                                                const disks::Directories& directories,
                                                Wanted wanted) {
  const bool is_shut_off = wanted == Wanted::kShutOff;
  const DomainHandle domain = find_domain(connection, uuid);
  const Motion motion = domain ? motion_of(domain) : Motion::kShutOff;
  if (!domain || (motion == Motion::kShutOff) != is_shut_off || motion == Motion::kArriving)
    return std::nullopt;
  const std::string name = virDomainGetName(domain.get());
  DomainHost::Description found{.stamp = stamp_of(name)};
  const bool is_too_long = has_too_long_xml(name);
  const std::string live_text = is_too_long ? "" : xml_of(domain);
  const pugi::xml_document live = is_too_long ? xml_without_waiting(domain) : parse_xml(live_text);
  // It may have just stopped or started.
  if (!live.first_child().attribute("id") != is_shut_off) return std::nullopt;
  found.definition = read_definition(live.first_child());
  found.saved.set_persistent(is_defined(domain));
  proto::LibvirtDomain& described = *found.definition.mutable_libvirt();
  described.set_is_shut_off(is_shut_off);
  described.set_is_transient(!found.saved.persistent());
  if (is_too_long) {
    described.set_obstacle("its definition is too long for the store; shorten its metadata");
    return found;
  }
  found.saved.set_autostart(found.stamp.autostart && has_autostart(domain));
  found.saved.set_autostart_once(found.saved.persistent() && has_autostart_once(domain));
  if (found.saved.autostart() || found.saved.autostart_once())
    found.boot_disks = boot_disks_of(name);
  // A domain that was undefined as it ran keeps its old definition as its inactive XML.
  const std::string next_text =
      xml_of(domain, (found.saved.persistent() ? VIR_DOMAIN_XML_INACTIVE : 0) |
                         VIR_DOMAIN_XML_SECURE | VIR_DOMAIN_XML_MIGRATABLE);
  pack_xml(next_text, found.saved);
  const pugi::xml_document next = parse_xml(next_text);
  const pugi::xml_document offered =
      parse_xml(with_chains(xml_of(domain, VIR_DOMAIN_XML_MIGRATABLE), live_text));

  const auto add_obstacle = [&](const std::string& reason) {
    if (described.obstacle().empty()) described.set_obstacle(reason);
  };
  add_obstacle(why_server_stays(live.first_child()));
  for (const auto why_it_stays : {why_data_stays, why_server_stays}) {
    if (const std::string reason = why_it_stays(next.first_child()); !reason.empty())
      add_obstacle("at its next boot, " + reason);
  }
  if (found.saved.autostart_once()) described.add_needs("autostart --once");
  const proto::GuestDefinition next_boot = read_definition(next.first_child());
  *described.mutable_written_disks() = next_boot.libvirt().written_disks();  // for `vm settle`
  const uint64_t next_bytes = next_boot.memory_bytes();
  if ((found.saved.autostart() || found.saved.autostart_once()) &&
      next_bytes > found.definition.memory_bytes()) {
    described.add_needs(fmt::format("boot {}", next_bytes));
  }
  if (!pack_checkpoints(domain, found.saved))
    add_obstacle("it has too many checkpoints to take along; delete the oldest");
  if (check(virDomainSnapshotNum(domain.get(), 0)) > 0)
    add_obstacle("it has snapshots, which libvirt does not migrate");
  if (is_shut_off && check(virDomainHasManagedSaveImage(domain.get(), 0)) != 0)
    add_obstacle("its memory is in a managed save on its host; `virsh start` it, and it can move");
  if (!is_shut_off && motion != Motion::kRuns && !has_lasting_job(name))
    add_obstacle(why_variables_stay(offered.first_child()));
  if (!is_shut_off) add_obstacle(why_own_variables_are_out_of_reach(offered.first_child()));
  try {
    add_needs(connection, {live.first_child(), offered.first_child(), next.first_child()},
              found.saved.persistent(), own_host, described);
    offer_local_files(connection, is_shut_off ? pugi::xml_node() : live.first_child(),
                      found.saved.persistent() ? next.first_child() : pugi::xml_node(), directories,
                      own_host, described);
    add_folder_needs(connection, is_shut_off ? next.first_child() : live.first_child(), described);
  } catch (const Error& error) {
    // A pool that has been stopped, say, must not keep the domain from being listed.
    if (virConnectIsAlive(connection) != 1 || (is_shut_off && error.kind() == Error::kUnknown))
      throw;
    add_obstacle(fmt::format("its host cannot tell what it needs: {:.300}", error.what()));
  }
  return found;
}

}  // namespace gangway::libvirt
