// Stands in for src/libvirt/.
#include "sim/fakes/libvirt.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/guarded_file.h"
#include "disks/write_tracker.h"
#include "guest/domain_host.h"
#include "support/plain_memory.h"

namespace gangway::sim {
namespace {

auto& attached = *new std::map<Path, Qemu*>;

size_t memory_bytes_of(const std::string& uuid) { return domains().at(uuid).pages * kPageSize; }

Path moves_dir_of(const Machine& machine) { return machine.data_dir() / "move-files"; }

using Motion = guest::DomainHost::Motion;
Motion motion_of(const Qemu* qemu) {
  if (qemu == nullptr) return Motion::kShutOff;
  if (qemu->arriving) return Motion::kArriving;
  if (qemu->running) return Motion::kRuns;
  return qemu->hold ? Motion::kPausedOtherwise : Motion::kSuspended;
}

Libvirtd& answering(const Machine& machine) {
  if (libvirtd(machine).outages > 0) throw Error(Error::kUnknown, "libvirtd does not answer");
  return libvirtd(machine);
}

// What Gangway and autostart may do.
void run_unless_forbidden(Qemu& qemu) {
  Domain& domain = domains().at(qemu.uuid);
  require(domain.wish == Domain::Wish::kRunning,
          "{} runs on {}, though its administrator stopped it", domain.name, qemu.machine->name);
  run_domain(qemu);
}

// Half of the pages are ones that other domains have, had, or will have.
void write_pages(Qemu& qemu, uint64_t one_in) {
  constexpr uint64_t kCommonPages = 30;
  for (size_t page = 0; page < qemu.memory.size(); page += kPageSize) {
    if (!world().one_in(one_in)) continue;
    std::mt19937_64 content(world().one_in(2) ? world().below(kCommonPages) : world().random());
    for (size_t at = 0; at < kPageSize; at += 512) qemu.memory[page + at] = content();
  }
}

Path local_disk_of(const Qemu& qemu) {
  return disk_directories_of(*qemu.machine).on_host(kLocalDisk);
}

void open_local_disk(Qemu& qemu) {
  if (!domains().at(qemu.uuid).has_local_disk) return;
  require(exists(local_disk_of(qemu)), "promise 3: {} lacks the disk", qemu.machine->name);
  qemu.local_disk = std::make_shared<File>(File::open(local_disk_of(qemu), O_RDWR));
}

class Tracker : public disks::WriteTracker {
 public:
  explicit Tracker(Qemu& qemu) : qemu_(qemu) { qemu.written = written_; }

  Changes look(bool /*is_last*/) override {
    if (!qemu_.alive) throw Error(Error::kFailed, "its QEMU has ended");
    return {.extents = std::exchange(*written_, {})};
  }
  bool has_unused_part(disks::Extent) override {
    violation("promise 1: a local disk differs from what was sent");
  }

 private:
  Qemu& qemu_;
  const std::shared_ptr<disks::Extents> written_ = std::make_shared<disks::Extents>();
};

class Instance : public guest::DirectVmm, public guest::PlainMemory {
 public:
  explicit Instance(Qemu& qemu) : qemu_(qemu) {}

  guest::Memory& memory() override { return *this; }
  MutableBytes bytes() const override {
    return {reinterpret_cast<uint8_t*>(qemu_.memory.data()), qemu_.memory.size()};
  }
  guest::Doubt start_tracking() override {
    return qemu_.dirty ? std::nullopt : PlainMemory::start_tracking();
  }
  std::optional<guest::Changes> take_changes(guest::PageRange, guest::Protect protect) override {
    if (!qemu_.dirty) return std::nullopt;
    guest::Changes changes;
    for (const PageNumber page : *qemu_.dirty) changes.written.push_back({page, page + 1});
    if (protect != guest::Protect::kNothing) qemu_.dirty->clear();
    return changes;
  }
  guest::Doubt inspect() const override {
    return qemu_.dirty ? std::nullopt : PlainMemory::inspect();
  }
  bool quiesce() override { return qemu_.dirty.has_value(); }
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
  std::shared_ptr<disks::WriteTracker> track_disk(const File&, const Path&) override {
    return std::make_shared<Tracker>(live());
  }
  std::string save_device_state() override {
    if (live().local_disk) write_local_disk(qemu_);  // as QEMU writes an image's tables
    return qemu_.hold == true ? "running" : "paused";
  }
  void set_throttle(double, Time) override {}
  void load_device_state(std::string_view state) override {
    live().hold = state == "running";
    world().on_handover(qemu_.uuid);
  }
  std::string finish_arrival() override {
    if (!qemu_.arriving) return "";
    if (libvirtd(*qemu_.machine).outages > 0 || !qemu_.alive) return "Finish has failed";
    qemu_.arriving = qemu_.never_ran = false;
    open_local_disk(qemu_);
    world().on_handover(qemu_.uuid);
    return "";
  }
  bool forbid_resume() override {
    if (qemu_.alive && qemu_.hold) qemu_.never_ran = true;
    return qemu_.never_ran;
  }
  void stay_suspended() override { violation(domain().name + " is left suspended for nothing"); }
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
      domain().may_be_off = true;
      qemu_.alive = qemu_.running = qemu_.never_ran = false;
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
    const auto is_original = [&](const Qemu& other) {
      return &other == domain().qemu && other.memory == qemu_.memory;
    };
    require(std::ranges::any_of(qemus(), is_original), "promise 1: {} arrives with other memory",
            domain().name);
    if (*live().hold) run_unless_forbidden(qemu_);
    if (qemu_.running && domain().qemu != &qemu_) write_pages(qemu_, /*one_in=*/2);
    if (!*qemu_.hold && domain().qemu != &qemu_) note("a suspended domain moved");
    if (std::exchange(domain().qemu, &qemu_) != &qemu_)
      world().on_entry(*qemu_.machine, qemu_.uuid);
    qemu_.hold.reset();
    qemu_.never_ran = false;
  }
  bool is_held() override { return qemu_.hold.has_value(); }
  bool is_alive() override { return qemu_.alive; }
  void destroy() override {
    require(!qemu_.is_the_guest(), "{} was ended as it ran", domain().name);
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
      listed.push_back({uuid, domain.name,
                        active && qemu == nullptr ? Motion::kPausedOtherwise : motion_of(qemu)});
    }
    return listed;
  }
  void watch(std::function<void(std::string)> changed) override {
    libvirtd(machine_).announce = [changed, daemon = machine_.daemon](const std::string& uuid) {
      world().after(world().delay(1ms, 1s), daemon, [=] { changed(uuid); });
    };
  }
  Stamp stamp_of(const proto::LibvirtDomain& domain) override {
    Libvirtd& own = libvirtd(machine_);
    const auto found = own.definitions.find(domain.uuid());
    if (found == own.definitions.end()) return {};
    return {own.stamps[domain.uuid()], found->second.autostart};
  }
  std::optional<Description> describe(const std::string& uuid) override {
    answering(machine_);
    const Qemu* qemu = active_on(machine_, uuid);
    return qemu == nullptr || qemu->arriving ? std::nullopt : std::optional(description_of(uuid));
  }
  Description description_of(const std::string& uuid) {
    const auto definition = definitions().find(uuid);
    Description found;
    found.definition.set_memory_bytes(memory_bytes_of(uuid));
    found.definition.mutable_libvirt()->set_uuid(uuid);
    found.definition.mutable_libvirt()->set_name(domains().at(uuid).name);
    if (domains().at(uuid).has_local_disk) {
      proto::LibvirtDomain& domain = *found.definition.mutable_libvirt();
      domain.set_has_local_disks(true);
      domain.add_local_files()->set_path(kLocalDisk);
      domain.mutable_local_files(0)->set_is_written(true);
    }
    if (domains().at(uuid).managed) found.definition.mutable_libvirt()->set_manager("Nova");
    found.stamp = stamp_of(found.definition.libvirt());
    found.saved.set_persistent(definition != definitions().end());
    found.saved.set_xml(std::to_string(found.saved.persistent() ? definition->second.version : 0));
    found.saved.set_autostart(found.stamp.autostart);
    return found;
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

  std::unique_ptr<guest::Vmm> attach(const proto::GuestDefinition& guest,
                                     const Path& directory) override {
    Qemu* qemu = active_on(machine_, guest.libvirt().uuid());
    if (qemu == nullptr) throw Error(Error::kNotFound, "the domain has stopped");
    return std::make_unique<Instance>(*(attached[directory] = qemu));
  }
  std::unique_ptr<guest::Vmm> receive(const proto::GuestDefinition& guest, const Path& directory,
                                      std::string_view) override {
    const std::string& uuid = guest.libvirt().uuid();
    answering(machine_);
    if (active_on(machine_, uuid) != nullptr || is_fenced(machine_, uuid))
      throw Error(Error::kFailed, "libvirt will not take the domain in");
    Qemu& qemu = qemus().emplace_back(uuid, &machine_, std::string(memory_bytes_of(uuid), '\0'));
    qemu.arriving = qemu.never_ran = true;
    open_local_disk(qemu);
    return attach(guest, directory);
  }
  std::unique_ptr<guest::Vmm> adopt(const proto::GuestDefinition&, const Path& directory) override {
    Qemu* qemu = attached[directory];
    if (qemu == nullptr || !qemu->alive) return nullptr;
    if (qemu->hold) note("a held domain was adopted");
    return std::make_unique<Instance>(*qemu);
  }

  State state_of(const proto::LibvirtDomain& domain, const Path& directory) override {
    const Qemu* own = attached[directory];
    return {.motion = motion_of(active_on(machine_, domain.uuid())),
            .is_defined = definitions().contains(domain.uuid()),
            .autostart = stamp_of(domain).autostart,
            .is_autostart_parked =
                stamp_of(domain).autostart && libvirtd(machine_).parked.contains(domain.uuid()),
            .is_held = own != nullptr && own->alive && own->hold,
            .never_ran = own != nullptr && own->never_ran && own->boot == machine_.boots};
  }
  std::function<void()> define_arrival(const proto::MoveFile& file) override {
    define_arrival(file.guest().libvirt(), file.saved());
    return [] {};
  }
  void define_arrival(const proto::LibvirtDomain& domain, const proto::SavedDomain& saved) {
    require(is_fenced(machine_, domain.uuid()), "{} is defined without a move file", domain.name());
    if (saved.persistent())
      answering(machine_).define(domain.uuid(), {version_in(saved), saved.autostart()});
    park_autostart(domain);
    libvirtd(machine_).unsynced.insert(domain.uuid());
  }
  void define_again(const proto::LibvirtDomain& domain, const proto::SavedDomain& saved) override {
    if (active_on(machine_, domain.uuid()) != nullptr) define_arrival(domain, saved);
  }
  void sync_arrival(const proto::LibvirtDomain& domain, const proto::SavedDomain&) override {
    answering(machine_).unsynced.erase(domain.uuid());
  }
  void end_arrival(const proto::LibvirtDomain& domain, const Path&) override {
    answering(machine_);
    if (Qemu* qemu = active_on(machine_, domain.uuid())) qemu->alive = !qemu->arriving;
  }
  void discard_arrival(const proto::LibvirtDomain& domain, const Path&) override {
    undefine(domain.uuid());
  }

  void define(const proto::DefineDomain& request) override {
    const std::string& uuid = request.definition().libvirt().uuid();
    const proto::SavedDomain& saved = request.saved();
    const bool is_defined = definitions().contains(uuid);
    if (!is_defined && !request.award().defines()) throw Error(Error::kConflict, "it is not here");
    if (request.award().as_it_is()) return;
    if (domains().at(uuid).has_disk && request.award().disks().empty())
      throw Error(Error::kConflict, "run `gangway vm settle {} --on {} --disk vda=FILE`",
                  request.definition().name(), machine_.name);
    if (request.only_check()) return;
    require(is_fenced(machine_, uuid), "{} is settled without a move file", uuid);
    world().on_entry(machine_, uuid);
    if (request.award().defines())
      libvirtd(machine_).define(uuid, {version_in(saved), saved.autostart()});
  }
  std::string undefine(const std::string& uuid) override {
    answering(machine_).unsynced.erase(uuid);
    domains().at(uuid).owed_autostart.erase(&machine_);
    return definitions().erase(uuid) != 0 ? "a folder" : "";
  }
  void set_autostart(const std::string& uuid, bool autostart) override {
    if (definitions().contains(uuid)) definitions()[uuid].autostart = autostart;
  }
  void start(const std::string& uuid) override {
    if (!definitions().contains(uuid) || active_on(machine_, uuid) != nullptr) return;
    Domain& domain = domains().at(uuid);
    require(!is_fenced(machine_, uuid), "the hook refuses Gangway's own start of {}", domain.name);
    require(domain.owed_autostart.contains(&machine_),
            "promise 3: {} is booted on {}, where libvirt would not have", domain.name,
            machine_.name);
    require(!domain.is_returned, "promise 3: {} is booted from a copy", domain.name);
    note("a move's winner made up for an autostart");
    domain.wish = Domain::Wish::kRunning;
    world().on_entry(machine_, uuid);
    run_domain(boot_domain(machine_, uuid));
    world().on_started(uuid);
  }
  std::optional<Description> describe_shut_off(const std::string& uuid) override {
    if (!definitions().contains(uuid) || active_on(machine_, uuid) != nullptr) return std::nullopt;
    Description found = description_of(uuid);
    found.definition.mutable_libvirt()->set_is_shut_off(true);
    return found;
  }
  void define_shut_off(const proto::MoveFile& file, const proto::DomainFiles&) override {
    define_arrival(file.guest().libvirt(), file.saved());
    world().on_handover(file.guest().libvirt().uuid());
  }
  disks::Directories disk_directories() const override { return disk_directories_of(machine_); }
  std::string why_no_place(const std::string&, const Path& path) override {
    return exists(disk_directories().on_host(path)) ? "already has that file" : "";
  }
  void label(const std::string&, const proto::LabelDomain&) override {}
  Path moves_dir() const override { return moves_dir_of(machine_); }
  void install_hook() override {}
  void park_autostart(const proto::LibvirtDomain& domain) override {
    libvirtd(machine_).parked.insert(domain.uuid());
  }
  void unpark_autostart(const proto::LibvirtDomain& domain) override {
    answering(machine_).parked.erase(domain.uuid());
  }

 private:
  static int version_in(const proto::SavedDomain& saved) {
    if (saved.xml().empty()) throw Error(Error::kCorrupt, "its XML cannot be parsed");
    return std::stoi(saved.xml());
  }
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

bool is_fenced(const Machine& machine, const std::string& uuid) {
  return exists(moves_dir_of(machine) / uuid);
}

disks::Directories disk_directories_of(const Machine& machine) {
  return disks::Directories({Path(kLocalDisk).parent_path()}, machine.data_dir() / "root");
}

// A change that is undone within one look has no event. Real ones may be lost too.
void send_libvirt_events() {
  using Sights = std::map<std::pair<std::string, std::string>, std::pair<Motion, uint64_t>>;
  static auto& before = *new Sights;
  Sights sights;
  for (const Machine& machine : world().machines) {
    Libvirtd& own = libvirtd(machine);
    if (own.outages > 0) sights[{machine.name, ""}];
    for (const auto& [uuid, definition] : own.definitions)
      sights[{machine.name, uuid}].second = own.stamps[uuid];
  }
  for (const Qemu& qemu : qemus()) {
    if (qemu.alive) sights[{qemu.machine->name, qemu.uuid}].first = motion_of(&qemu);
  }
  Sights changed;
  std::ranges::set_symmetric_difference(before, sights, std::inserter(changed, changed.end()));
  for (const auto& [where, sight] : changed) {
    const Libvirtd& own = libvirtd(machine_named(where.first));
    if (own.announce && (own.outages == 0 || where.second.empty())) own.announce(where.second);
  }
  before = std::move(sights);
  world().after(20ms, nullptr, send_libvirt_events);
}

Qemu* active_on(const Machine& machine, const std::string& uuid) {
  for (Qemu& qemu : qemus()) {
    if (qemu.alive && qemu.machine == &machine && qemu.uuid == uuid) return &qemu;
  }
  return nullptr;
}

Qemu& boot_domain(Machine& machine, const std::string& uuid) {
  Domain& domain = domains().at(uuid);
  const int version = libvirtd(machine).definitions.at(uuid).version;
  require(version == domain.definition.version || domain.may_lose_edit,
          "{} is booted on {} from an old definition", domain.name, machine.name);
  require(!libvirtd(machine).unsynced.contains(uuid),
          "promise 3: {} is booted on {} without its TPM", domain.name, machine.name);
  require(!domain.is_disk_in_doubt, "{} is booted on a disk that nobody has named", domain.name);
  domain.owed_autostart.clear();
  domain.is_returned = false;
  Qemu& qemu = qemus().emplace_back(uuid, &machine, std::string(memory_bytes_of(uuid), '\0'));
  qemu.was_booted = true;
  write_pages(qemu, /*one_in=*/1);
  return *(domain.qemu = &qemu);
}

void run_domain(Qemu& qemu) {
  const Domain& domain = domains().at(qemu.uuid);
  for (const Qemu& other : qemus()) {
    require(!other.running || other.uuid != qemu.uuid || &other == &qemu,
            "promise 2: {} runs on {} and starts on {}", domain.name, other.machine->name,
            qemu.machine->name);
  }
  for (Qemu& other : qemus()) other.is_outdated |= other.uuid == qemu.uuid && other.hold;
  if (!qemu.local_disk) open_local_disk(qemu);
  require(!qemu.local_disk || read_file(name_of_open(*qemu.local_disk)) == domain.local_disk,
          "promise 1: {} runs on {} with an old or torn disk", domain.name, qemu.machine->name);
  qemu.is_outdated = false;
  qemu.running = true;
}

void write_local_disk(Qemu& qemu) {
  constexpr size_t kLargestDisk = 5 * disks::kChunkBytes;
  std::string& content = domains().at(qemu.uuid).local_disk;
  const size_t at = world().below(kLargestDisk / kPageSize) * kPageSize;
  const std::string block(kPageSize, static_cast<char>(world().one_in(4) ? 0 : world().random()));
  content.resize(std::max(content.size(), at + kPageSize));
  content.replace(at, kPageSize, block);
  // A fault of the daemon's own disk does not strike this one.
  const auto daemon = std::exchange(world().current, nullptr);
  qemu.local_disk->write_at(at, as_bytes(block));
  qemu.local_disk->sync();
  world().current = daemon;
  if (const auto written = qemu.written.lock()) written->push_back({at, kPageSize});
}

void autostart_domains(Machine& machine) {
  for (const auto& [uuid, definition] : libvirtd(machine).definitions) {
    if (domains().at(uuid).definition.autostart) domains().at(uuid).owed_autostart.insert(&machine);
    if (!definition.autostart || is_fenced(machine, uuid)) continue;
    spdlog::info("libvirt on {} starts {}", machine.name, uuid);
    domains().at(uuid).wish = Domain::Wish::kRunning;
    run_domain(boot_domain(machine, uuid));
  }
}

std::unique_ptr<guest::DomainHost> open_libvirt(Machine& machine) {
  return std::make_unique<Host>(machine);
}

}  // namespace gangway::sim
