// The DomainHost of a real libvirtd.
#include "guest/domain_host.h"
#include "guest/libvirt/definition/change_marks.h"
#include "guest/libvirt/definition/check_needs.h"
#include "guest/libvirt/definition/description.h"
#include "guest/libvirt/definition/followed.h"
#include "guest/libvirt/definition/foresight.h"
#include "guest/libvirt/definition/kept.h"
#include "guest/libvirt/definition/left_state.h"
#include "guest/libvirt/definition/moved_disks.h"
#include "guest/libvirt/definition/needs.h"
#include "guest/libvirt/definition/overlays.h"
#include "guest/libvirt/definition/tpm.h"
#include "guest/libvirt/domain.h"
#include "guest/libvirt/domain_log.h"
#include "guest/libvirt/examination.h"
#include "guest/libvirt/guard.h"
#include "guest/libvirt/migration/own_images.h"
#include "guest/libvirt/migration/variables.h"
#include "guest/libvirt/obstacles.h"
#include "guest/libvirt/open_disks.h"
#include "guest/libvirt/shield.h"
#include "guest/libvirt/trial.h"

namespace gangway::guest {
namespace libvirt {
namespace {

uint64_t stamp_of(const DomainHandle& domain) {
  return stamps_of(virDomainGetName(domain.get())).definition;
}

// For a domain that libvirt does not know. It is started first, and then defined.
void check_may_make(const std::string& uuid, const std::string& xml,
                    const proto::SavedDomain& saved) {
  proto::LibvirtDomain named;
  named.set_name(parse_xml(xml).child("domain").child_value("name"));
  named.set_uuid(uuid);
  if (has_process(named)) {
    throw Error(Error::kConflict,
                "its QEMU runs, but libvirt has forgotten it; restart libvirtd on this host");
  }
  try {
    if (saved.persistent()) require_room_to_define(xml.size());
  } catch (const Error& error) {
    throw Error(Error::kFailed, "{}", error.what());  // so that another host is tried
  }
}

bool is_in_transit(const DomainHandle& domain) {
  const DomainState found = state_of(domain.get());
  if (found.state != VIR_DOMAIN_PAUSED) return false;
  proto::LibvirtDomain named;
  char uuid[VIR_UUID_STRING_BUFLEN] = {};
  check(virDomainGetUUIDString(domain.get(), uuid));
  named.set_name(virDomainGetName(domain.get()));
  named.set_uuid(uuid);
  if (Domain::is_latched(named)) return true;  // it may be the spare copy of a move
  // libvirt also gives this reason for a domain that it has restored from a file, paused.
  if (found.reason == VIR_DOMAIN_PAUSED_MIGRATION)
    return has_lasting_job(virDomainGetName(domain.get()));
  return found.reason == VIR_DOMAIN_PAUSED_STARTING_UP ||
         found.reason == VIR_DOMAIN_PAUSED_POSTCOPY ||
         found.reason == VIR_DOMAIN_PAUSED_POSTCOPY_FAILED;
}

std::optional<DomainHost::Description> describe(virConnectPtr connection, const std::string& uuid,
                                                bool active, const std::string& own_host) {
  const DomainHandle domain = find_domain(connection, uuid);
  if (!domain || (check(virDomainIsActive(domain.get())) != 0) != active) return std::nullopt;
  DomainHost::Description found{.stamp = stamp_of(domain), .in_transit = is_in_transit(domain)};
  // If its start has just failed, it is no longer in transit, and yet has never run.
  if (active && check(virDomainIsActive(domain.get())) == 0) return std::nullopt;
  const pugi::xml_document live = parse_xml(xml_of(domain));
  found.definition = read_definition(live.first_child());
  proto::LibvirtDomain& libvirt = *found.definition.mutable_libvirt();
  found.saved.set_persistent(check(virDomainIsPersistent(domain.get())) != 0);
  found.saved.set_autostart(has_autostart(domain));
  // A domain that was undefined as it ran keeps its old definition as its inactive XML.
  const std::string next = xml_of(domain, (found.saved.persistent() ? VIR_DOMAIN_XML_INACTIVE : 0) |
                                              VIR_DOMAIN_XML_SECURE | VIR_DOMAIN_XML_MIGRATABLE);
  pack_xml(next, found.saved);
  note_other_disks(live.first_child(), parse_xml(next).first_child(), found.saved);
  if (!pack_checkpoints(domain, found.saved)) {
    libvirt.set_obstacle("it has too many checkpoints to take along; delete the oldest");
  }
  note_snapshots(domain, libvirt);
  const std::string offered =
      with_chains(xml_of(domain, VIR_DOMAIN_XML_MIGRATABLE), print_xml(live.first_child()));
  if (libvirt.obstacle().empty() && !found.in_transit &&
      state_of(domain.get()).state == VIR_DOMAIN_PAUSED) {
    libvirt.set_obstacle(variables::obstacle(offered));
  }
  try {
    Needs host(connection);
    std::set<std::string> needs = host.of(live.first_child());
    if (found.saved.persistent()) host.add_for_next_boot(parse_xml(next).first_child(), needs);
    libvirt.mutable_needs()->Add(needs.begin(), needs.end());
    found.disks = written_disks(connection, parse_xml(next).first_child());
    note_idle_overlays(connection, live.first_child(), parse_xml(next).first_child(), found.saved);
    // A destination checks the XML of both for itself. These needs foretell its answer.
    std::set<std::string> accesses = accesses_of(connection, parse_xml(next).first_child());
    accesses.merge(accesses_of(connection, parse_xml(offered).first_child()));
    libvirt.mutable_needs()->Add(accesses.begin(), accesses.end());
    accesses.merge(needs);  // which have those of data files
    show_reach_of(accesses, own_host, libvirt);
    show_reach_of_state(own_host, libvirt);
    const std::set<std::string> boot_needs = host.to_boot(live.first_child());
    libvirt.mutable_boot_needs()->Add(boot_needs.begin(), boot_needs.end());
    add_foresight(connection, parse_xml(offered).first_child(), parse_xml(next).first_child(),
                  libvirt);
    Needs::mark_those_of_moves(live.first_child(), parse_xml(next).first_child(), libvirt);
  } catch (const Error& error) {
    // A pool that has been stopped, say, must not keep the definition from being published.
    if (virConnectIsAlive(connection) != 1) throw;
    libvirt.set_obstacle(fmt::format("its host cannot tell what it needs: {:.300}", error.what()));
  }
  return found;
}

DomainHost::Listed::Motion motion_of(const DomainHandle& domain) {
  using Listed = DomainHost::Listed;
  int state = 0, reason = 0;
  // It may have just gone, which is no reason for the whole list to fail.
  if (virDomainGetState(domain.get(), &state, &reason, 0) != 0) return Listed::kStopsForOtherReason;
  if (state == VIR_DOMAIN_RUNNING || state == VIR_DOMAIN_BLOCKED) return Listed::kRuns;
  const bool is_paused = state == VIR_DOMAIN_PAUSED;
  if (state == VIR_DOMAIN_PMSUSPENDED || (is_paused && reason == VIR_DOMAIN_PAUSED_USER))
    return Listed::kSuspended;
  return is_paused && reason == VIR_DOMAIN_PAUSED_IOERROR ? Listed::kDiskError
                                                          : Listed::kStopsForOtherReason;
}

class Host final : public DomainHost {
 public:
  explicit Host(const Settings& settings)
      : connection_(Connection::shared(settings.libvirt_uri)),
        name_(settings.host),
        allowed_(settings.allow) {}

  std::vector<Listed> list() override {
    return connection_.call("listing domains", "", [](virConnectPtr to) {
      std::vector<Listed> listed;
      for (const DomainHandle& domain : list_domains(to, 0)) {
        char uuid[VIR_UUID_STRING_BUFLEN] = {};
        virDomainGetUUIDString(domain.get(), uuid);
        listed.push_back({uuid, virDomainGetName(domain.get()),
                          static_cast<int>(virDomainGetID(domain.get())) != -1});
      }
      constexpr unsigned kNotRunning =
          VIR_CONNECT_LIST_DOMAINS_PAUSED | VIR_CONNECT_LIST_DOMAINS_OTHER;
      for (const DomainHandle& domain : list_domains(to, kNotRunning)) {
        const auto found = std::ranges::find(listed, virDomainGetName(domain.get()), &Listed::name);
        if (found != listed.end()) found->motion = motion_of(domain);
      }
      return listed;
    });
  }

  std::optional<Description> describe(const std::string& uuid) override {
    return connection_.call("describing a domain", uuid, [=, name = name_](virConnectPtr to) {
      return libvirt::describe(to, uuid, true, name);
    });
  }

  std::optional<Description> describe_stopped(const std::string& uuid) override {
    return connection_.call("describing a domain", uuid, [=, name = name_](virConnectPtr to) {
      return libvirt::describe(to, uuid, false, name);
    });
  }

  bool is_migration_ending(const proto::LibvirtDomain& domain) override {
    pugi::xml_document status;
    status.load_file(fmt::format("/run/libvirt/qemu/{}.xml", domain.name()).c_str());
    // The hook makes that file for an arrival, since run_dir may be emptied.
    return status.select_node("domstatus/job[@phase='confirm3']") ||
           exists(Path(kBesideLibvirt) / (domain.uuid() + ".left"));
  }

  bool awaits_migration(const proto::LibvirtDomain& domain) override {
    return libvirt::awaits_migration(domain.name());
  }

  bool end_if_awaits_migration(const proto::LibvirtDomain& domain) override {
    return libvirt::end_if_awaits_migration(domain);
  }

  uint64_t stamp_of(const std::string& uuid) override {
    return connection_.call("looking for a definition", uuid, [=](virConnectPtr to) {
      const DomainHandle domain = find_domain(to, uuid);
      return domain ? libvirt::stamp_of(domain) : 0;
    });
  }

  std::vector<std::string> check_needs(const std::vector<std::string>& needs) override {
    return libvirt::check_needs(connection_, needs, allowed_);
  }

  Stamps stamps_of_active(const proto::LibvirtDomain& domain) override {
    return stamps_of(domain.name());
  }
  uint64_t activity() override { return libvirt::activity(); }
  bool is_unfinished(const proto::LibvirtDomain& domain, const Path& directory) override {
    return FinishNote(directory, domain.uuid()).is_unfinished();
  }
  bool is_held(const proto::LibvirtDomain& domain, const Path& directory) override {
    return Domain::is_latched(domain) || Hold(directory, domain.uuid()).has_copy();
  }

  std::string define(const std::string& uuid, const proto::SavedDomain& saved) override {
    return connection_.call(
        "defining a domain", uuid, [=, allowed = allowed_for(saved)](virConnectPtr to) {
          const std::string xml =
              saved.persistent() ? checked_xml(to, unpack_xml(saved), uuid, allowed) : "";
          return replace_definition(to, uuid, xml, saved);
        });
  }

  std::string define_native(const std::string& uuid, const proto::SavedDomain& saved) override {
    if (saved.author() != name_) return define(uuid, saved);
    return connection_.call("defining a domain", uuid, [=](virConnectPtr to) {
      return replace_definition(to, uuid, saved.persistent() ? unpack_xml(saved) : "", saved);
    });
  }

  bool complete(const std::string& uuid, const proto::SavedDomain& saved,
                bool may_be_own) override {
    return connection_.call("defining a domain", uuid, [=](virConnectPtr to) {
      return complete_definition(to, uuid, saved, may_be_own);
    });
  }

  std::string undefine(const std::string& uuid) override {
    return connection_.call("undefining a domain", uuid,
                            [=](virConnectPtr to) { return replace_definition(to, uuid, "", {}); });
  }

  std::string prepare_to_undefine(const std::string& uuid) override {
    return connection_.call("keeping a domain's definition", uuid, [=](virConnectPtr to) {
      const DomainHandle domain = find_domain(to, uuid);
      return domain ? libvirt::prepare_to_undefine(domain, uuid) : "";
    });
  }

  void boot(const std::string& uuid, const proto::SavedDomain& saved, From from,
            uint64_t last_run) override {
    // A transient domain has no definition here. What this host wrote as it last ran it is as good.
    const bool is_own_xml =
        (from == From::kNative || from == From::kSavedNative) && saved.author() == name_;
    connection_.call(
        "starting a domain", uuid, kStartTimeout,
        [=, allowed = allowed_for(saved)](virConnectPtr to) {
          const DomainHandle known = find_domain(to, uuid);
          if (known && check(virDomainIsActive(known.get())) != 0) return;
          if (known && (from == From::kOwn || from == From::kNative)) {
            refuse_lost_change(to, known, saved, uuid, last_run);
            check(virDomainCreateWithFlags(known.get(), VIR_DOMAIN_START_PAUSED));
            remove_old_marks(to, saved, uuid, last_run);
            return remove_left_links(to, known);
          }
          const std::string xml = with_lasting_tpm(
              is_own_xml ? unpack_xml(saved) : checked_xml(to, unpack_xml(saved), uuid, allowed));
          if (!known) check_may_make(uuid, xml, saved);
          const auto disks = written_disks(to, parse_xml(xml).first_child());
          refuse_covered_disks(disks, saved);
          refuse_outdated_overlays(to, parse_xml(xml).first_child(), saved);
          if (!is_own_xml) refuse_block_backing_volumes(to, parse_xml(xml).first_child());
          refuse_marked_disks(disks, uuid, last_run);
          const DomainHandle made(
              check(virDomainCreateXML(to, xml.c_str(), VIR_DOMAIN_START_PAUSED)));
          try {
            if (!is_own_xml) check_followed_files(to, made, allowed);
          } catch (const std::exception&) {
            virDomainDestroy(made.get());
            throw;
          }
          remove_left_links(to, made);
        });
  }

  // As a call it has a time limit. Storage that hangs must not hold up the domain's other calls.
  void set_change_mark(const std::string& uuid, uint64_t instance, const std::set<Path>& disks,
                       bool is_changed) override {
    connection_.call("marking a domain's disks", "marks of " + uuid, [=](virConnectPtr) {
      (is_changed ? write_change_marks : remove_change_marks)(disks, uuid, instance);
    });
  }

  void set_left_state_aside(const std::string& uuid, const proto::SavedDomain& saved) override {
    connection_.call("looking for what others have left", uuid,
                     [=, allowed = allowed_for(saved)](virConnectPtr to) {
                       const pugi::xml_document xml =
                           parse_xml(checked_xml(to, unpack_xml(saved), uuid, allowed));
                       libvirt::set_left_state_aside(
                           to, uuid, pugi::xpath_query("domain/name").evaluate_string(xml),
                           allowed);
                     });
  }

  bool is_logged_as_stopped(const std::string& name) override {
    return libvirt::is_logged_as_stopped(name);
  }

  bool has_managed_save(const std::string& uuid) override {
    return connection_.call("looking for a managed save", uuid, [=](virConnectPtr to) {
      const DomainHandle domain = find_domain(to, uuid);
      return domain && check(virDomainHasManagedSaveImage(domain.get(), 0)) != 0;
    });
  }

  void label(const std::string& uuid, const proto::LabelDomain& labels) override {
    change("labelling a domain", uuid, [=](const DomainHandle& domain) {
      const pugi::xml_document live = parse_xml(xml_of(domain));
      const bool persistent = check(virDomainIsPersistent(domain.get())) != 0;
      check(virDomainSetMetadata(
          domain.get(), VIR_DOMAIN_METADATA_ELEMENT, relabelled(live.first_child(), labels).c_str(),
          "gangway", kMetadataUri,
          VIR_DOMAIN_AFFECT_LIVE | (persistent ? VIR_DOMAIN_AFFECT_CONFIG : 0)));
    });
  }

  void clear_autostart(const std::string& uuid) override {
    change("clearing a domain's autostart", uuid, [](const DomainHandle& domain) {
      if (has_autostart(domain)) check(virDomainSetAutostart(domain.get(), 0));
    });
    sync_definitions();
  }

  bool clear_autostart_above(const std::string& uuid, uint64_t bytes) override {
    const uint64_t kib =
        connection_.call("reading a domain's size", uuid, [=](virConnectPtr to) -> uint64_t {
          const DomainHandle domain = find_domain(to, uuid);
          if (!domain) return 0;
          const pugi::xml_document next = parse_xml(xml_of(domain, VIR_DOMAIN_XML_INACTIVE));
          return next.first_child().child("memory").text().as_ullong();
        });
    if (kib <= bytes / kKiB) return false;
    clear_autostart(uuid);
    return true;
  }

  void start_if_autostart(const std::string& uuid) override {
    change("starting a domain", uuid, [](const DomainHandle& domain) {
      if (!has_autostart(domain) || check(virDomainIsActive(domain.get())) != 0) return;
      check(virDomainCreate(domain.get()));
    });
  }

  Path guards_dir() const override { return kGuardsDir; }
  Path spare_guards_dir() const override { return kSpareGuardsDir; }

  void install_guard(const Path& guarded, const Path& permitted) override {
    if (write_guard(guarded, permitted)) is_guard_new_ = true;
    if (!is_guard_new_) return;
    try {
      list();
    } catch (const Error&) {
      return;  // the next call tries again
    }
    reload_libvirtd();
    is_guard_new_ = false;
  }

  void undo_forgotten(const Path& run_dir) override {
    Shield::lower_forgotten(run_dir);
    remove_forgotten_links(run_dir);
  }

  proto::ExaminedHost examine() override {
    const auto ask = [&] {
      return connection_.call("asking libvirt about its host", "capabilities", libvirt::examine);
    };
    try {
      return ask();
    } catch (const Error&) {
      return ask();  // the first call after a restart of libvirtd finds the connection broken
    }
  }

  void take_trial_step(const proto::TrialStep& step) override {
    if (step.action() == proto::TrialStep::PREPARE) return write_trial_firmware();
    if (step.action() == proto::TrialStep::START) {
      return connection_.call(
          "starting the test domain", "trial", kStartTimeout,
          [=](virConnectPtr to) { start_trial_domain(to, step.name(), step.kvm()); });
    }
    std::vector<std::string> uuids;
    for (const Listed& domain : list()) {
      if (domain.active) uuids.push_back(domain.uuid);
    }
    connection_.call("removing the test domain", "trial",
                     [=](virConnectPtr to) { remove_trial_domains(to, uuids); });
  }

 private:
  static constexpr Duration kStartTimeout = 2min;

  // An earlier release did not record the author.
  Allowed allowed_for(const proto::SavedDomain& saved) const {
    if (saved.author().empty() || saved.author() == name_) return allowed_;
    return Allowed(allowed_, Author{saved.author(), {saved.seen().begin(), saved.seen().end()}});
  }

  void change(std::string_view doing, const std::string& uuid,
              const std::function<void(const DomainHandle&)>& work) {
    connection_.call(doing, uuid, [=](virConnectPtr to) {
      if (const DomainHandle domain = find_domain(to, uuid)) work(domain);
    });
  }

  Connection& connection_;
  const std::string name_;
  const Allowed allowed_;
  std::atomic<bool> is_guard_new_ = false;  // so libvirtd may not know of it
};

}  // namespace
}  // namespace libvirt

std::unique_ptr<DomainHost> open_domain_host(const Settings& settings) {
  return std::make_unique<libvirt::Host>(settings);
}

}  // namespace gangway::guest
