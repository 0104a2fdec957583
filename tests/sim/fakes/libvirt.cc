// Stands in for guest/libvirt/.
#include "sim/fakes/libvirt.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "guest/domain_host.h"
#include "support/plain_memory.h"

namespace gangway::sim {
namespace {

constexpr size_t kMemoryBytes = 24 * kPageSize;

auto& attached = *new std::map<Path, Qemu*>;

Libvirtd& answering(const Machine& machine) {
  if (libvirtd(machine).outages > 0) throw Error(Error::kUnknown, "libvirtd does not answer");
  return libvirtd(machine);
}

// What Gangway and autostart may do.
void run_unless_forbidden(Qemu& qemu) {
  Domain& domain = domains().at(qemu.uuid);
  require(domain.excused || domain.wish == Domain::Wish::kRunning,
          "{} runs on {}, though its administrator stopped it", domain.name, qemu.machine->name);
  run_domain(qemu);
}

class Instance : public guest::DirectVmm, public guest::PlainMemory {
 public:
  explicit Instance(Qemu& qemu) : qemu_(qemu) {}

  guest::Memory& memory() override { return *this; }
  MutableBytes bytes() const override {
    return {reinterpret_cast<uint8_t*>(qemu_.memory.data()), qemu_.memory.size()};
  }
  std::string begin() override {
    require(!domain().managed, "{} is moved behind its manager's back", domain().name);
    live().migrating = true;
    return "";
  }
  void pause() override {
    if (!live().hold) qemu_.hold = qemu_.running;
    qemu_.running = false;
    world().on_handover(qemu_.uuid);
  }
  std::string save_device_state() override { return live().hold == true ? "running" : "paused"; }
  void set_throttle(double) override {}
  void load_device_state(std::string_view state) override {
    live().hold = state == "running";
    world().on_handover(qemu_.uuid);
  }
  std::string finish_arrival() override {
    if (libvirtd(*qemu_.machine).outages > 0 || !qemu_.alive) return "Finish has failed";
    qemu_.arriving = false;
    world().on_handover(qemu_.uuid);
    return "";
  }
  bool is_arriving() override { return live().arriving; }
  std::string resume_arrival() override {
    if (!qemu_.hold) return "";
    if (world().hiccup_odds != 0 && world().one_in(6)) {
      note("a destination could not resume a domain");
      return "its disk is locked";
    }
    if (world().hiccup_odds != 0 && qemu_.hold == true && world().one_in(12)) {
      note("a domain died as it was resumed");
      run_unless_forbidden(qemu_);
      domain().qemu = &qemu_;
      qemu_.alive = qemu_.running = false;
      throw Error(Error::kFailed, "QEMU has closed its monitor");
    }
    resume();
    return "";
  }
  void resume() override {
    qemu_.migrating = false;
    if (!qemu_.hold || !qemu_.alive) return;
    require(!qemu_.arriving, "{} is resumed before its migration has ended", domain().name);
    require(!qemu_.is_outdated, "{} goes back to a copy that is older than its disk",
            domain().name);
    require(domain().excused || domain().qemu == &qemu_ || domain().qemu->memory == qemu_.memory,
            "promise 1: {} arrives with other memory", domain().name);
    if (*live().hold) run_unless_forbidden(qemu_);
    if (!*qemu_.hold && domain().qemu != &qemu_) note("a suspended domain moved");
    domain().qemu = &qemu_;
    qemu_.hold.reset();
  }
  bool is_held() override { return qemu_.hold.has_value(); }
  bool is_alive() override { return qemu_.alive; }
  void destroy() override {
    require(!qemu_.running || domain().excused, "{} was ended as it ran", domain().name);
    qemu_.alive = qemu_.running = false;
    if (world().one_in(8)) libvirtd(*qemu_.machine).listed_until[qemu_.uuid] = now() + 1s;
  }

 private:
  Domain& domain() { return domains().at(qemu_.uuid); }
  Qemu& live() {
    answering(*qemu_.machine);
    if (!qemu_.alive) throw Error(Error::kFailed, "the domain has stopped");
    return qemu_;
  }

  Qemu& qemu_;
};

class Host : public guest::DomainHost {
 public:
  explicit Host(Machine& machine) : machine_(machine) {}

  std::vector<Listed> list() override {
    std::vector<Listed> listed;
    for (const auto& [uuid, domain] : domains()) {
      const Qemu* qemu = active_on(machine_, uuid);
      const bool active = qemu != nullptr || now() < libvirtd(machine_).listed_until[uuid];
      if (!definitions().contains(uuid) && !active) continue;
      listed.push_back({uuid, domain.name, active});
      if (qemu == nullptr || qemu->running) continue;
      listed.back().motion =
          qemu->hold || qemu->arriving ? Listed::kStopsForOtherReason : Listed::kSuspended;
    }
    return listed;
  }

  std::optional<Description> describe(const std::string& uuid) override {
    answering(machine_);
    const Qemu* qemu = active_on(machine_, uuid);
    if (qemu == nullptr) return std::nullopt;
    return description(uuid, qemu->arriving || (qemu->migrating && qemu->hold));
  }
  std::optional<Description> describe_stopped(const std::string& uuid) override {
    if (!definitions().contains(uuid) || active_on(machine_, uuid) != nullptr) return std::nullopt;
    note("a host listed a domain that it had lost unseen");
    return description(uuid, false);
  }
  Description description(const std::string& uuid, bool in_transit) {
    const auto definition = definitions().find(uuid);
    Description found{.stamp = stamp_of(uuid), .in_transit = in_transit};
    found.definition.set_memory_bytes(kMemoryBytes);
    found.definition.mutable_libvirt()->set_uuid(uuid);
    found.definition.mutable_libvirt()->set_name(domains().at(uuid).name);
    if (domains().at(uuid).managed) found.definition.mutable_libvirt()->set_manager("Nova");
    found.saved.set_persistent(definition != definitions().end());
    found.saved.set_xml(found.saved.persistent() ? std::to_string(definition->second.version)
                                                 : "0");
    found.saved.set_autostart(found.saved.persistent() && definition->second.autostart);
    return found;
  }

  uint64_t stamp_of(const std::string& uuid) override {
    return definitions().contains(uuid) ? libvirtd(machine_).stamps[uuid] : 0;
  }
  Stamps stamps_of_active(const proto::LibvirtDomain& domain) override {
    Libvirtd& own = libvirtd(machine_);
    return {.definition = own.definitions.contains(domain.uuid()) ? own.stamps[domain.uuid()] : 0};
  }
  uint64_t activity() override {
    uint64_t sum = 0;
    for (const auto& [uuid, stamp] : libvirtd(machine_).stamps) sum += stamp;
    return sum;
  }

  // The only need is for the domain's name: "name UUID NAME".
  std::vector<std::string> check_needs(const std::vector<std::string>& needs) override {
    std::vector<std::string> unmet(needs.size());
    for (const Listed& own : list()) {
      for (size_t i = 0; i < needs.size(); ++i) {
        if (needs[i].ends_with(" " + own.name) && !needs[i].starts_with("name " + own.uuid))
          unmet[i] = "has its namesake";
      }
    }
    return unmet;
  }

  std::string define(const std::string& uuid, const proto::SavedDomain& saved) override {
    const std::string kept = undefine(uuid);
    if (saved.persistent())
      answering(machine_).define(uuid, {std::stoi(saved.xml()), saved.autostart()});
    return kept;
  }
  bool complete(const std::string& uuid, const proto::SavedDomain& saved, bool) override {
    if (!answering(machine_).definitions.contains(uuid)) return false;
    if (saved.autostart()) libvirtd(machine_).define(uuid, {definitions()[uuid].version, true});
    return true;
  }
  std::string undefine(const std::string& uuid) override {
    return definitions().erase(uuid) != 0 ? "a folder" : "";
  }
  bool has_managed_save(const std::string&) override { return false; }
  void boot(const std::string& uuid, const proto::SavedDomain& saved, From from,
            uint64_t) override {
    require(answering(machine_).may_start(uuid), "the guard refuses Gangway's own start");
    if (active_on(machine_, uuid) != nullptr) return;
    Domain& domain = domains().at(uuid);
    require(!domain.managed, "{} is restarted behind its manager's back", domain.name);
    if (saved.xml().empty() && (from == From::kSaved || !definitions().contains(uuid)))
      throw Error(Error::kCorrupt, "its XML cannot be parsed");
    if (starts_may_fail && world().one_in(3)) {
      note("a start failed");
      throw Error(Error::kFailed, "its disk is locked");
    }
    note(domain.qemu->machine == &machine_ ? "a domain was restarted on its own host"
                                           : "a domain was restarted elsewhere");
    for (const Qemu& other : qemus()) {
      require(domain.excused || other.uuid != uuid || !other.alive || other.hold ||
                  other.arriving || other.running || &other != domain.qemu ||
                  domain.wish != Domain::Wish::kSuspended,
              "promise 2: {} is suspended on {} and starts on {}", domain.name, other.machine->name,
              machine_.name);
    }
    if (std::exchange(domain.may_be_booted, false) && domain.wish == Domain::Wish::kSuspended) {
      note("a suspended domain was lost and booted");
      domain.wish = Domain::Wish::kRunning;
    }
    boot_domain(machine_, uuid);
  }
  void label(const std::string&, const proto::LabelDomain&) override {}
  void clear_autostart(const std::string& uuid) override {
    if (!definitions().contains(uuid)) return;
    definitions()[uuid].autostart = false;
    Domain& domain = domains().at(uuid);
    if (domain.may_lose_autostart && domain.qemu->machine == &machine_)
      domain.definition.autostart = false;
  }
  void start_if_autostart(const std::string&) override {
    answering(machine_);
    autostart_domains(machine_);
  }
  Path guards_dir() const override { return machine_.data_dir() / "domains"; }
  void install_guard(const Path& guarded, const Path& permitted) override {
    libvirtd(machine_).guarded = guarded;
    libvirtd(machine_).permitted = permitted;
  }

 private:
  std::map<std::string, Domain::Definition>& definitions() {
    return answering(machine_).definitions;
  }

  Machine& machine_;
};

}  // namespace

std::map<std::string, Domain>& domains() {
  static auto* all = new std::map<std::string, Domain>;
  return *all;
}

std::deque<Qemu>& qemus() {
  static auto* all = new std::deque<Qemu>;
  return *all;
}

Libvirtd& libvirtd(const Machine& machine) {
  static auto* all = new std::map<std::string, Libvirtd>;
  return (*all)[machine.name];
}

bool Libvirtd::may_start(const std::string& uuid) const {
  if (guarded.empty() || exists(permitted / uuid)) return true;
  const std::string asked = uuid + ".asked";
  return !exists(guarded / uuid) && (!exists(guarded / asked) || exists(permitted / asked));
}

void Libvirtd::note_stopped(const std::string& uuid, bool stopped) const {
  if (guarded.empty()) return;
  const Path file = guarded / (uuid + ".stopped");
  if (!stopped) remove(file);
  if (stopped && exists(guarded / uuid) && exists(permitted / uuid)) std::ofstream{file};
  if (!stopped) remove(permitted / (uuid + ".migrated"));
  if (stopped) remove(guarded / (uuid + ".runs"));
  if (!stopped) std::ofstream{guarded / (uuid + ".runs")};
}

void Libvirtd::note_migrated(const std::string& uuid) const {
  note_stopped(uuid, true);
  if (!guarded.empty() && exists(permitted / uuid)) std::ofstream{permitted / (uuid + ".migrated")};
}

Qemu* active_on(const Machine& machine, const std::string& uuid) {
  for (Qemu& qemu : qemus()) {
    if (qemu.alive && qemu.machine == &machine && qemu.uuid == uuid) return &qemu;
  }
  return nullptr;
}

Qemu& boot_domain(Machine& machine, const std::string& uuid) {
  Qemu& qemu = qemus().emplace_back(uuid, &machine, std::string(kMemoryBytes, '\0'));
  for (size_t at = 0; at < kMemoryBytes; at += 512) qemu.memory[at] = world().random();
  libvirtd(machine).note_stopped(uuid, false);
  return *(domains().at(uuid).qemu = &qemu);
}

void run_domain(Qemu& qemu) {
  const Domain& domain = domains().at(qemu.uuid);
  for (const Qemu& other : qemus()) {
    require(domain.excused || !other.running || other.uuid != qemu.uuid || &other == &qemu,
            "promise 2: {} runs on {} and starts on {}", domain.name, other.machine->name,
            qemu.machine->name);
  }
  for (Qemu& other : qemus())
    other.is_outdated |= other.uuid == qemu.uuid && other.hold && !domain.excused;
  qemu.is_outdated = false;
  qemu.running = true;
}

void autostart_domains(Machine& machine) {
  for (const auto& [uuid, definition] : libvirtd(machine).definitions) {
    if (!definition.autostart || active_on(machine, uuid) != nullptr) continue;
    if (!libvirtd(machine).may_start(uuid)) {
      note("the guard refused an autostart");
      continue;
    }
    spdlog::info("libvirt on {} starts {}", machine.name, uuid);
    domains().at(uuid).wish = Domain::Wish::kRunning;
    run_domain(boot_domain(machine, uuid));
  }
}

std::unique_ptr<guest::Vmm> attach_domain(Machine& machine, const proto::GuestDefinition& guest,
                                          const Path& directory, guest::Start how) {
  const std::string& uuid = guest.libvirt().uuid();
  Qemu* qemu = active_on(machine, uuid);
  if (how == guest::Start::kEmpty) {
    if (qemu != nullptr || !answering(machine).may_start(uuid)) {
      throw Error(Error::kFailed, "libvirt will not take the domain in");
    }
    qemu = &qemus().emplace_back(uuid, &machine, std::string(kMemoryBytes, '\0'));
    qemu->arriving = true;
  }
  if (qemu == nullptr) throw Error(Error::kNotFound, "the domain has stopped");
  if (how == guest::Start::kBoot) qemu->hold = true;
  return std::make_unique<Instance>(*(attached[directory] = qemu));
}

std::unique_ptr<guest::Vmm> adopt_domain(const Path& directory) {
  const auto found = attached.find(directory);
  if (found == attached.end() || !found->second->alive) return nullptr;
  if (found->second->hold) note("a held domain was adopted");
  return std::make_unique<Instance>(*found->second);
}

}  // namespace gangway::sim

std::unique_ptr<gangway::guest::DomainHost> gangway::guest::open_domain_host(
    const Settings& settings) {
  return std::make_unique<sim::Host>(sim::machine_named(settings.host));
}
