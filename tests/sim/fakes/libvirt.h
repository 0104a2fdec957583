// Each machine's libvirt and its QEMUs, with an observer of them that no daemon can mislead.
#pragma once

#include "guest/vmm.h"
#include "sim/world.h"

namespace gangway::sim {

struct Qemu;

// One domain, as its administrator last left it.
struct Domain {
  enum class Wish { kRunning, kSuspended, kStopped };

  std::string name;
  bool managed = false;
  Wish wish = Wish::kRunning;
  struct Definition {
    int version = 0;
    bool autostart = false;
    bool operator==(const Definition&) const = default;
  };
  Definition definition;

  Qemu* qemu = nullptr;  // the last that was the guest
  // Its host lost power before any daemon could report what the administrator had done.
  bool excused = false;
  // It was suspended, and a copy of it has lost power. If it is booted, it is to run.
  bool may_be_booted = false;
  // Others moved it back to a host that had not yet removed its old definition.
  bool may_lose_autostart = false;
  bool is_evacuated = false;  // out of the ledger's sight, which has yet to follow it
};

struct Qemu {
  std::string uuid;
  Machine* machine = nullptr;
  std::string memory;
  bool alive = true;
  bool running = false;
  bool is_outdated = false;  // another copy has run while this one was held
  bool arriving = false;     // libvirt ends it if the daemon dies
  bool migrating = false;    // a job of Gangway's keeps others from migrating it
  std::optional<bool> hold;  // whether it was running
};

struct Libvirtd {
  std::map<std::string, Domain::Definition> definitions;  // by UUID
  std::map<std::string, uint64_t> stamps;                 // how often each has been defined
  std::map<std::string, Time> listed_until;  // it may be slow to see that a process has ended
  int outages = 0;
  Path guarded, permitted;

  void define(const std::string& uuid, Domain::Definition definition) {
    definitions[uuid] = definition;
    ++stamps[uuid];
  }
  bool may_start(const std::string& uuid) const;
  void note_stopped(const std::string& uuid, bool stopped) const;  // as the guard's hook does
  void note_migrated(const std::string& uuid) const;               // likewise
};

std::map<std::string, Domain>& domains();  // by UUID
std::deque<Qemu>& qemus();
inline bool starts_may_fail = false;
Libvirtd& libvirtd(const Machine& machine);
Qemu* active_on(const Machine& machine, const std::string& uuid);

Qemu& boot_domain(Machine& machine, const std::string& uuid);  // paused
void run_domain(Qemu& qemu);                                   // it checks that it may
void autostart_domains(Machine& machine);

std::unique_ptr<guest::Vmm> attach_domain(Machine& machine, const proto::GuestDefinition& guest,
                                          const Path& directory, guest::Start how);
std::unique_ptr<guest::Vmm> adopt_domain(const Path& directory);

}  // namespace gangway::sim
