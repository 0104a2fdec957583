#include "libvirt/host/host.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <map>
#include <thread>

#include "libvirt/checks/arrival_claim.h"
#include "libvirt/checks/check_needs.h"
#include "libvirt/checks/foreign_xml.h"
#include "libvirt/checks/huge_pages.h"
#include "libvirt/checks/left_state.h"
#include "libvirt/checks/local_files.h"
#include "libvirt/checks/next_boot.h"
#include "libvirt/checks/prepared.h"
#include "libvirt/checks/unplugged.h"
#include "libvirt/connection/domain_events.h"
#include "libvirt/connection/status.h"
#include "libvirt/host/autostart_check.h"
#include "libvirt/host/examination.h"
#include "libvirt/host/settled_definition.h"
#include "libvirt/host/start_hook.h"
#include "libvirt/host/trial.h"
#include "libvirt/inventory/checkpoints.h"
#include "libvirt/inventory/definitions.h"
#include "libvirt/inventory/description.h"
#include "libvirt/inventory/kept_copies.h"
#include "libvirt/inventory/listing.h"
#include "libvirt/inventory/shut_off.h"
#include "libvirt/migration/autostart.h"
#include "libvirt/migration/dead_entry.h"
#include "libvirt/migration/instances.h"
#include "libvirt/migration/leftovers.h"
#include "libvirt/migration/notes.h"
#include "libvirt/migration/old_labels.h"
#include "libvirt/migration/phases.h"
#include "libvirt/storage/content.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/kept_state.h"
#include "libvirt/storage/other_writers.h"
#include "libvirt/storage/tpm.h"

namespace gangway::libvirt {
namespace {

class Host final : public guest::DomainHost {
 public:
  explicit Host(guest::Settings settings)
      : settings_(std::move(settings)), connection_(Connection::shared(settings_.libvirt_uri)) {}

  // ---- Looking

  std::vector<Listed> list() override {
    std::vector<Listed> listed = ask_host("listing domains", "", libvirt::list);
    note_autostarts_are_over();
    std::erase_if(listed, [](const Listed& each) {
      return each.motion == Motion::kShutOff && is_placeholder(each.name);
    });
    // A libvirtd that starts ends every other arrival that has not finished, but overlooks these.
    std::erase_if(listed, [this](const Listed& each) {
      const auto clear = [](const DomainHandle& domain) {
        return clear_if_dead_entry(domain.get());
      };
      return each.motion == Motion::kArriving && is_dead_entry(each.name) &&
             with_domain("removing a dead entry", each.uuid, clear);
    });
    return listed;
  }

  void watch(std::function<void(std::string)> changed) override {
    events_.emplace(settings_.libvirt_uri, std::move(changed));
  }

  Stamp stamp_of(const proto::LibvirtDomain& domain) override {
    return libvirt::stamp_of(domain.name());
  }

  // Storage that hangs must not hold up the domain's other calls.
  std::optional<Description> describe(const std::string& uuid) override {
    return connection_.call("describing a domain", "description of " + uuid,
                            [=, this](virConnectPtr to) {
                              return libvirt::describe(to, uuid, settings_.host, directories_);
                            });
  }

  std::vector<std::string> check_needs(const std::vector<std::string>& needs) override {
    return libvirt::check_needs(connection_, needs, settings_.allow, directories_);
  }

  PagePools free_pools() override { return free_page_pools(); }

  // ---- Instances

  std::unique_ptr<guest::Vmm> attach(const proto::GuestDefinition& definition,
                                     const Path& directory) override {
    return attach_instance(settings_, definition, directory);
  }
  std::unique_ptr<guest::Vmm> receive(const proto::GuestDefinition& definition,
                                      const Path& directory, std::string_view offer) override {
    install_hook();  // it guards the disks from the start of the new QEMU on
    const auto use = use_placeholder(definition.libvirt().uuid());
    proto::DomainOffer offered;
    if (!offered.ParseFromArray(offer.data(), offer.size()))
      throw Error(Error::kCorrupt, "the source sent a garbled {}", offered.GetTypeName());
    const ArrivalClaim claim(offered.xml());
    return receive_instance(prepared_.added_to(settings_, definition.libvirt().uuid()), definition,
                            directory, offer);
  }
  std::unique_ptr<guest::Vmm> adopt(const proto::GuestDefinition& definition,
                                    const Path& directory) override {
    return adopt_instance(settings_, definition, directory);
  }

  // ---- One end of a move

  State state_of(const proto::LibvirtDomain& domain, const Path& directory) override {
    State state =
        with_domain("asking for a domain's state", domain.uuid(), [](const DomainHandle& found) {
          return State{motion_of(found), is_defined(found), has_autostart(found)};
        });
    state.is_autostart_parked = state.is_defined && is_autostart_parked(domain.name());
    state.is_held = is_instance_held(domain, directory);
    state.never_ran = ArrivalNote(notes_of(directory)).never_ran();
    state.may_start = has_start_permit(domain.uuid());
    return state;
  }

  void prepare_to_leave(const std::string& uuid, proto::SavedDomain& saved) override {
    forget_spare(uuid);
    restore_displaced(uuid);  // or its note would outlast the domain
    if (!saved.persistent()) return;
    const auto read = [=](virConnectPtr to) {
      const pugi::xml_document live = xml_without_waiting(get_domain(to, uuid));
      return NextBoot(to, parse_xml(unpack_xml(saved)).first_child(),
                      live.select_node("domain[@id]").node())
          .read_copies();
    };
    const auto copies =
        connection_.call("reading its next boot's images", "disks of " + uuid, read);
    saved.mutable_copies()->Assign(copies.begin(), copies.end());
  }

  Displaced displace(const std::string& uuid) override {
    auto hold = use_placeholder("displaced " + uuid);
    return {with_domain("undefining a domain", uuid, libvirt::displace), std::move(hold)};
  }

  void restore_displaced(const std::string& only) override {
    for (const std::string& uuid : find_displaced()) {
      if (!only.empty() && uuid != only) continue;
      // The hold is looked at in the call, which cannot overtake that of displace().
      const auto restore = [=, this](virConnectPtr to) {
        if (!only.empty() || use_placeholder("displaced " + uuid).use_count() == 1)
          libvirt::restore_displaced(to, uuid);
      };
      try {
        connection_.call("putting a definition back", uuid, restore);
      } catch (const Error& error) {
        if (!only.empty()) throw;
        spdlog::warn("{}: uuid={}", error.what(), uuid);
      }
    }
  }

  // libvirt needs no job for this, so it does not wait for the migration's.
  std::function<void()> define_arrival(const proto::MoveFile& move) override {
    const proto::LibvirtDomain& domain = move.guest().libvirt();
    const proto::SavedDomain& saved = move.saved();
    try_checkpoints(domain.uuid(), saved);
    if (!saved.persistent() && !domain.has_local_disks()) return [] {};
    if (saved.persistent()) compare_copies(domain.uuid(), saved);
    const auto work = [=, allowed = allowed_for(saved, domain.uuid())](virConnectPtr to) {
      Headers headers;
      if (domain.has_local_disks()) {
        headers = check_headers(to, read_status(domain.name()).first_child().child("domain"),
                                move.move(), domain, allowed);
      }
      if (!saved.persistent()) return headers;
      const ArrivalClaim claim(unpack_xml(saved));
      const std::string xml = checked_xml(to, unpack_xml(saved), domain.uuid(), allowed);
      std::ranges::copy(
          check_headers(to, parse_xml(xml).first_child(), move.move(), domain, allowed),
          std::back_inserter(headers));
      if (!awaits_finish(domain.name()))
        throw Error(Error::kNotFound, "its new instance has ended");
      if (saved.autostart() != is_autostart_parked(domain.name()))
        throw Error(Error::kConflict, "its autostart was changed during its move");
      set_left_state_aside(to, parse_xml(xml).first_child(), allowed);
      define_with_its_variables(to, xml);
      return headers;
    };
    return std::bind_front(check_same_headers,
                           connection_.call("defining a domain", domain.uuid(), work));
  }

  void define_again(const proto::LibvirtDomain& domain, const proto::SavedDomain& saved) override {
    const auto work = [=](const DomainHandle& found) {
      if (is_defined(found) || motion_of(found) == Motion::kShutOff) return;
      virConnectPtr to = virDomainGetConnect(found.get());
      // It may have got a snapshot since it was saved, so it is defined as it runs.
      libvirt::define(to, xml_of(found, VIR_DOMAIN_XML_SECURE | VIR_DOMAIN_XML_MIGRATABLE));
      libvirt::set_autostart(found, saved.autostart());
      libvirt::park_autostart(domain.name());
    };
    with_domain("defining a domain again", domain.uuid(), work);
  }

  void sync_arrival(const proto::LibvirtDomain& domain, const proto::SavedDomain& saved) override {
    connection_.call("keeping its definition", domain.uuid(), [=](virConnectPtr to) {
      adopt_displaced(to, domain.uuid(), libvirt::park_autostart);
    });
    with_domain("syncing a domain", domain.uuid(), [saved](const DomainHandle& found) {
      add_checkpoints(found, saved);
      give_autostart_once(found, saved.autostart_once());
      for (const Belonging& state : state_files_of(xml_without_waiting(found).child("domain"))) {
        if (is_on_local_storage(state.path)) sync_tree(state.path);
      }
    });
  }

  void end_arrival(const proto::LibvirtDomain& domain, const Path& directory) override {
    Incoming::end_unfinished(domain, notes_of(directory));
  }

  void discard_arrival(const proto::LibvirtDomain& domain, const Path& directory) override {
    connection_.call("undefining a domain", domain.uuid(),
                     [=](virConnectPtr to) { libvirt::undefine(find_domain(to, domain.uuid())); });
    Incoming::remove_files(settings_.libvirt_uri, domain.uuid(), notes_of(directory));
  }

  void remove_placeholders(const std::string& only) override {
    for (const std::string& uuid : find_placeholders()) {
      if (!only.empty() && uuid != only) continue;
      const auto use = use_placeholder(uuid);
      if (use.use_count() > 1) continue;
      connection_.call("removing a placeholder", uuid,
                       [=](virConnectPtr to) { remove_placeholder(to, uuid); });
    }
    if (!only.empty()) restore_displaced(only);
  }

  void tidy_disks(const proto::LibvirtDomain& domain) override {
    remove_left_links(settings_.libvirt_uri, domain);
  }

  // ---- For a manager

  std::string check_destination_xml(const std::string& uuid, const std::string& xml,
                                    proto::SavedDomain& saved) override {
    const auto begin = [=](virConnectPtr to) {
      return as_offered(get_domain(to, uuid), novas_without_old_labels(xml));
    };
    std::string checked = connection_.call("comparing the hardware", uuid, begin);
    pack_xml(checked, saved);
    return checked;
  }

  std::shared_ptr<void> allow(const std::string& uuid, const Prepared& prepared) override {
    return prepared_.add(uuid, prepared);
  }

  // ---- Definitions

  void define(const proto::DefineDomain& request) override {
    const std::string& uuid = request.definition().libvirt().uuid();
    connection_.call("settling it", uuid,
                     [=, host = settings_.host, allowed = allowed_for(request.saved(), uuid)](
                         virConnectPtr to) { settle_definition(to, request, host, allowed); });
  }

  std::string undefine(const std::string& uuid) override {
    return connection_.call("undefining a domain", uuid, [=](virConnectPtr to) {
      const DomainHandle domain = find_domain(to, uuid);
      std::string where = domain && is_defined(domain) ? keep_copy(domain) : "";
      libvirt::undefine(domain);
      return where;
    });
  }

  std::string prepare_to_undefine(const std::string& uuid) override {
    return with_domain("keeping a domain's definition", uuid, libvirt::prepare_to_undefine);
  }

  void set_autostart(const std::string& uuid, bool autostart) override {
    with_domain("changing a domain's autostart", uuid,
                [=](const DomainHandle& domain) { libvirt::set_autostart(domain, autostart); });
  }

  uint64_t memory_of_next_boot(const std::string& uuid) override {
    return with_domain("reading a domain's size", uuid, [](const DomainHandle& domain) {
      return plugged_bytes_of(versions_of(domain).last_child());
    });
  }

  void start(const std::string& uuid) override {
    const auto work = [](const DomainHandle& domain) {
      if (check(virDomainIsActive(domain.get())) == 0) check(virDomainCreate(domain.get()));
    };
    with_domain("starting a domain", uuid, work, kStartTimeout);
  }

  void shut_down(const std::string& uuid) override {
    with_domain("shutting a domain down", uuid, [](const DomainHandle& domain) {
      if (!is_defined(domain))
        throw Error(Error::kConflict, "it is transient, and could not be started again");
      check(virDomainShutdown(domain.get()));
    });
  }

  void label(const std::string& uuid, const proto::LabelDomain& labels) override {
    with_domain("labelling a domain", uuid, [=](const DomainHandle& domain) {
      // The definition may have other labels than the running domain, and keeps those.
      const auto element = [&](unsigned xml_flags) {
        return relabelled(parse_xml(xml_of(domain, xml_flags)).first_child(), labels);
      };
      const auto write = [&](const std::string& xml, unsigned affects) {
        check(virDomainSetMetadata(domain.get(), VIR_DOMAIN_METADATA_ELEMENT, xml.c_str(),
                                   "gangway", kMetadataUri, affects));
      };
      const std::string live = element(0);  // a refusal must change nothing
      if (is_defined(domain)) write(element(VIR_DOMAIN_XML_INACTIVE), VIR_DOMAIN_AFFECT_CONFIG);
      write(live, VIR_DOMAIN_AFFECT_LIVE);
    });
  }

  // ---- The move of a domain that is shut off

  std::optional<Description> describe_shut_off(const std::string& uuid) override {
    return connection_.call(
        "describing a domain", "description of " + uuid, [=, this](virConnectPtr to) {
          return libvirt::describe(to, uuid, settings_.host, directories_, Wanted::kShutOff);
        });
  }

  proto::DomainFiles read_files(const std::string& uuid) override {
    return connection_.call("reading a domain's files", uuid,
                            [=](virConnectPtr to) { return read_domain_files(to, uuid); });
  }

  DefinitionLock lock_definition(const std::string& uuid) override {
    auto job = std::make_shared<SourceJob>(settings_.libvirt_uri, uuid, SourceJob::For::kKeeping);
    return [job] { job->undefine_shut_off(); };
  }

  void define_shut_off(const proto::MoveFile& move, const proto::DomainFiles& files) override {
    compare_copies(move.guest().libvirt().uuid(), move.saved());
    connection_.call(
        "defining a domain", move.guest().libvirt().uuid(),
        [=, allowed = allowed_for(move.saved(), move.guest().libvirt().uuid())](virConnectPtr to) {
          check_headers(to, parse_foreign_xml(unpack_xml(move.saved())).child("domain"),
                        move.move(), move.guest().libvirt(), allowed);
          libvirt::define_shut_off(to, move.guest().libvirt(), move.saved(), files, allowed);
          libvirt::park_autostart(move.guest().libvirt().name());
        });
  }

  // ---- Local files

  disks::Directories disk_directories() const override { return directories_; }

  std::string why_no_place(const std::string& uuid, const Path& path) override {
    return connection_.call("looking for a file's place", "disks of " + uuid,
                            [=, this](virConnectPtr to) {
                              return libvirt::why_no_place(to, path, directories_, uuid);
                            });
  }

  bool may_be_in_use(const Path& path) override {
    return connection_.call("looking for a file's users", "users of " + path.string(),
                            [path](virConnectPtr to) { return libvirt::may_be_in_use(to, path); });
  }

  bool has_disk(const std::string& uuid, const Path& path) override {
    return with_domain("looking for a domain's disk", uuid, [path](const DomainHandle& domain) {
      const pugi::xml_document versions = versions_of(domain);
      return std::ranges::any_of(versions.select_nodes("domain/devices/disk//source/@file"),
                                 [&](const auto& file) {
                                   return Path(file.attribute().value()).lexically_normal() == path;
                                 });
    });
  }

  std::function<void()> watch_own_copy(const File& file, const Path& path) override {
    return libvirt::watch_own_copy(file, path);
  }
  std::string identity_of(const Path& path) override { return storage_identity(path).value_or(""); }
  Reading digest_of(const Path& path) override { return {poll_digest(path), percent_read(path)}; }

  // ---- The fence

  Path moves_dir() const override { return kMoveFiles; }

  void install_hook() override {
    put_start_hook_in_force([this] { list(); });
  }

  void permit_starts(const std::string& uuid, bool is_permitted) override {
    set_start_permit(uuid, is_permitted);
  }

  void ban_starts(const std::string& reason) override { set_start_ban(reason); }
  bool bans_starts() override { return has_start_ban(); }

  void park_autostart(const proto::LibvirtDomain& domain) override {
    libvirt::park_autostart(domain.name());
  }

  // A libvirtd that has started without the hook takes it for off, until it has read it again.
  void unpark_autostart(const proto::LibvirtDomain& domain) override {
    const auto is_unseen = [&] {
      return is_autostart_parked(domain.name()) &&
             !with_domain("asking for a domain's autostart", domain.uuid(), has_autostart);
    };
    if (is_unseen()) {
      install_hook();
      reload_libvirtd();
      for (const Time deadline = now() + kReloadTimeout; is_unseen() && now() < deadline;)
        std::this_thread::sleep_for(20ms);
    }
    libvirt::unpark_autostart(domain.name());
  }

  void undo_forgotten(const Path& run_dir) override {
    tidy_forgotten(settings_.libvirt_uri, run_dir, Forgotten::kAll);
  }

  // ---- Autostarts

  Autostarts autostarts() override { return state_of_autostarts(); }
  std::vector<Autostart> idle_autostarts() override { return find_idle_autostarts(); }
  bool release_autostarts(const std::map<std::string, Refusal>& refusals) override {
    return libvirt::release_autostarts(refusals);
  }
  std::vector<Autostart> waiting_autostarts() override { return find_waiting_autostarts(); }
  void end_wait(const std::string& uuid) override { end_wait_of_autostart(uuid); }
  bool has_exclusive_disks(const std::string& name) override {
    return libvirt::has_exclusive_disks(name);
  }
  std::map<std::string, bool> domains_in_files() override { return find_domains_in_files(); }

  // ---- For `gangway doctor`

  proto::ExaminedHost examine() override {
    return ask_host("asking libvirt about its host", "capabilities", libvirt::examine);
  }

  std::set<std::string> entries_for(const proto::LibvirtDomain& domain) override {
    return connection_.call("looking at a domain's files", "entries", [domain](virConnectPtr) {
      std::set<std::string> entries;
      for (const std::string& need : domain.needs()) entries.insert(entry_for(need));
      entries.erase("");
      return entries;
    });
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
      if (domain.motion != Motion::kShutOff) uuids.push_back(domain.uuid);
    }
    connection_.call("removing the test domain", "trial",
                     [=](virConnectPtr to) { remove_trial_domains(to, uuids); });
  }

 private:
  static constexpr Duration kStartTimeout = 2min;
  static constexpr Duration kReloadTimeout = 10s;

  Allowed allowed_for(const proto::SavedDomain& saved, const std::string& uuid = "") {
    return {prepared_.added_to(settings_, uuid).allow,
            Author{saved.author(), {saved.seen().begin(), saved.seen().end()}}};
  }

  void compare_copies(const std::string& uuid, const proto::SavedDomain& saved) {
    if (saved.copies().empty()) return;
    connection_.call("comparing its next boot's images", "disks of " + uuid,
                     [=, allowed = allowed_for(saved, uuid)](virConnectPtr to) {
                       check_copies(to, saved, allowed);
                     });
  }

  // libvirt takes an arriving domain's checkpoints only after the handover, which is too late to
  // refuse one. So they are tried on a placeholder of another name.
  void try_checkpoints(const std::string& uuid, const proto::SavedDomain& saved) {
    if (unpack_checkpoints(saved).empty()) return;
    const std::string other = fmt::format("{:.24}{:012x}", uuid, random_id() >> 16);
    connection_.call(
        "trying its checkpoints", uuid, [=, use = use_placeholder(other)](virConnectPtr to) {
          const pugi::xml_document xml = xml_without_waiting(get_domain(to, uuid));
          xml.child("domain").child("uuid").text() = other.c_str();
          xml.child("domain").child("name").text() = other.c_str();
          const absl::Cleanup remove = [&] {
            try {
              remove_placeholder(to, other);
            } catch (const Error& error) {
              spdlog::warn("removing a placeholder: {}", error.what());  // a later sweep does
            }
          };
          define_placeholder(to, print_xml(xml.child("domain")));
          add_checkpoints(get_domain(to, other), saved);
        });
  }

  std::shared_ptr<void> use_placeholder(const std::string& uuid) {
    const std::lock_guard lock(using_placeholders_);
    std::erase_if(placeholders_in_use_, [](const auto& each) { return each.second.expired(); });
    std::shared_ptr<void> use = placeholders_in_use_[uuid].lock();
    if (!use) placeholders_in_use_[uuid] = use = std::make_shared<char>();
    return use;
  }

  // The first call after a restart of libvirtd finds the connection broken, so this asks twice.
  template <typename Answer>
  Answer ask_host(std::string_view doing, const std::string& about, Answer (*ask)(virConnectPtr)) {
    try {
      return connection_.call(doing, about, ask);
    } catch (const Error&) {
      return connection_.call(doing, about, ask);
    }
  }

  // Without such a domain, it returns an empty result.
  template <typename Work, typename Result = std::invoke_result_t<Work, const DomainHandle&>>
  Result with_domain(std::string_view doing, const std::string& uuid, Work work,
                     Duration timeout = Connection::kTimeout) {
    return connection_.call(doing, uuid, timeout, [=](virConnectPtr to) {
      const DomainHandle domain = find_domain(to, uuid);
      return domain ? work(domain) : Result();
    });
  }

  const guest::Settings settings_;
  const disks::Directories directories_{settings_.disk_directories};
  Connection& connection_;
  std::optional<DomainEvents> events_;
  Preparations prepared_;
  std::mutex using_placeholders_;                                   // for the next
  std::map<std::string, std::weak_ptr<void>> placeholders_in_use_;  // by UUID
};

}  // namespace

std::unique_ptr<guest::DomainHost> open_host(const guest::Settings& settings) {
  return std::make_unique<Host>(settings);
}

}  // namespace gangway::libvirt
