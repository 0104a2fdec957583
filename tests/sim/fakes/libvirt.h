// Each machine's libvirt and its QEMUs, with an observer of them that no daemon can mislead.
#pragma once

#include "disks/chunks.h"
#include "guest/domain_host.h"
#include "sim/world.h"

namespace gangway::sim {

struct Qemu;

constexpr int kLeftBehind = -1;  // the version of a definition that `virsh migrate` has left
constexpr char kLocalDisk[] = "/images/db.img";

// One domain, as its administrator last left it.
struct Domain {
  enum class Wish { kRunning, kSuspended, kStopped };

  std::string name;
  size_t pages = 24;
  bool managed = false;
  bool has_disk = false;        // that it writes to
  bool has_local_disk = false;  // kLocalDisk, which is a real file on each machine that has it
  std::string local_disk;       // what that must hold: all that the guest has flushed
  Wish wish = Wish::kRunning;
  struct Definition {
    int version = 0;
    bool autostart = false;
    bool operator==(const Definition&) const = default;
  };
  Definition definition;

  Qemu* qemu = nullptr;     // the last that was the guest
  bool may_be_off = false;  // a fault has ended a copy that was the guest, or could have been
  // Its destination lost power before the commit, so the source's older definition may come back.
  bool may_lose_edit = false;
  bool is_disk_in_doubt = false;  // it was returned, and no administrator has spoken since
  bool is_returned = false;       // to a source, shut off, and has not been started since
  std::set<const Machine*>
      owed_autostart;  // they have booted with its definition since it last ran
};

struct Qemu {
  std::string uuid;
  Machine* machine = nullptr;
  std::string memory;
  int boot = machine->boots;
  bool alive = true;
  bool running = false;
  bool was_booted = false;                // it is not a move's destination
  bool is_outdated = false;               // another copy has run while this one was held
  bool arriving = false;                  // nobody can resume it
  bool never_ran = false;                 // as in guest::DomainHost::State
  bool migrating = false;                 // a job of Gangway's keeps others from migrating it
  std::optional<bool> hold;               // whether it was running
  std::shared_ptr<File> local_disk;       // once it has run, or may
  std::weak_ptr<disks::Extents> written;  // to that, while a move tracks it
  std::optional<std::set<size_t>> dirty;  // pages; none if its memory cannot be tracked

  bool is_the_guest() const { return alive && !arriving && !hold; }
};

struct Libvirtd {
  std::map<std::string, Domain::Definition> definitions;  // by UUID
  std::map<std::string, uint64_t> stamps;                 // how often each has been defined
  std::set<std::string> unsynced;            // arrivals whose firmware variables and TPM are
  std::map<std::string, Time> listed_until;  // it may be slow to see that a process has ended
  std::set<std::string> parked;              // autostarts
  int outages = 0;
  std::function<void(std::string uuid)> announce;

  bool keeps(const std::string& uuid) const {
    return definitions.contains(uuid) && definitions.at(uuid).version != kLeftBehind;
  }
  void define(const std::string& uuid, Domain::Definition definition) {
    definitions[uuid] = definition;
    ++stamps[uuid];
  }
};

std::map<std::string, Domain>& domains();  // by UUID
std::deque<Qemu>& qemus();
Libvirtd& libvirtd(const Machine& machine);
Qemu* active_on(const Machine& machine, const std::string& uuid);
bool is_fenced(const Machine& machine, const std::string& uuid);  // by a move file
disks::Directories disk_directories_of(const Machine& machine);
void send_libvirt_events();  // from now on

Qemu& boot_domain(Machine& machine, const std::string& uuid);  // paused; it checks that it may
void run_domain(Qemu& qemu);                                   // likewise
void write_local_disk(Qemu& qemu);                             // a block, which may make it grow
void autostart_domains(Machine& machine);

std::unique_ptr<guest::DomainHost> open_libvirt(Machine& machine);

}  // namespace gangway::sim
