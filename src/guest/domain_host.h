#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/error.h"
#include "base/page_pools.h"
#include "disks/directories.h"
#include "guest/vmm.h"
#include "proto/definitions.pb.h"
#include "proto/doctor.pb.h"
#include "proto/domains.pb.h"

namespace gangway::guest {

// A host's libvirt, apart from the processes of its domains: those are each a Vmm. It decides
// nothing; agent/domains/ does. Any thread may call. Unless it says otherwise, a call blocks for a
// bounded time, throws Error, and is safe to repeat. One that throws Error::kUnknown may still take
// effect, but not after a later call about the same domain has returned.
class DomainHost {
 public:
  virtual ~DomainHost() = default;

  // ---- Looking

  enum class Motion {
    kShutOff,
    kArriving,  // it is being started or migrated to this host, and nobody can resume it yet
    kRuns,
    kSuspended,
    kDiskError,
    kPausedOtherwise,
  };
  struct Listed {
    std::string uuid;
    std::string name;
    Motion motion = Motion::kShutOff;
  };
  virtual std::vector<Listed> list() = 0;  // it reads no XML

  // Calls `changed`, on any thread, after each of libvirt's events about a domain. The UUID is
  // empty if events may have been missed, as when libvirtd goes or comes back. Call it once. It
  // does not block.
  virtual void watch(std::function<void(std::string uuid)> changed) = 0;

  struct Stamp {
    // It changes whenever the domain is defined again, even unchanged, and with its checkpoints and
    // snapshots, which have no events.
    uint64_t definition = 0;
    bool autostart = false;
    bool operator==(const Stamp&) const = default;
  };
  // It asks no libvirtd and takes microseconds, so a pause may call it.
  virtual Stamp stamp_of(const proto::LibvirtDomain& domain) = 0;

  struct Description {
    proto::GuestDefinition definition;  // without a name or a digest
    proto::SavedDomain saved;
    Stamp stamp;                    // from just before
    proto::BootDisks boot_disks{};  // if it has autostart
  };
  // Nothing if the domain is kShutOff or kArriving. Its XML is not read then.
  virtual std::optional<Description> describe(const std::string& uuid) = 0;

  // Its huge pages that no process has, and all its ordinary memory. Empty if it has no huge pages.
  virtual PagePools free_pools() { return {}; }

  // For each need, why this host does not meet it, or an empty text if it does.
  virtual std::vector<std::string> check_needs(const std::vector<std::string>& needs) = 0;

  // ---- Instances. These are guest::start() and guest::adopt(), for domains.

  // For a domain that is active already. It is neither resumed nor paused.
  virtual std::unique_ptr<Vmm> attach(const proto::GuestDefinition& definition,
                                      const Path& directory) = 0;
  // Prepare. `offer` is what Departure::begin() gave. A domain with autostart gets that at once,
  // parked, on a placeholder that cannot start and is not listed. define_arrival() replaces that.
  virtual std::unique_ptr<Vmm> receive(const proto::GuestDefinition& definition,
                                       const Path& directory, std::string_view offer) = 0;
  virtual std::unique_ptr<Vmm> adopt(const proto::GuestDefinition& definition,
                                     const Path& directory) = 0;

  // ---- One end of a move. `directory` is that of the move's instance here, and need not exist.

  struct State {
    Motion motion = Motion::kShutOff;  // also if libvirt does not know the domain
    bool is_defined = false;
    bool autostart = false;
    bool is_autostart_parked = false;
    // The instance's process lives, and Vmm::is_held(). attach() in `directory` gets it back.
    bool is_held = false;
    // The instance arrived in this boot, and it is certain that the guest has never run in it:
    // nobody could ever resume it, or Vmm::finish_arrival() has failed, or Vmm::forbid_resume() has
    // succeeded. This outlasts its process, the daemon and run_dir.
    bool never_ran = false;
    bool may_start = false;  // see permit_starts()
  };
  virtual State state_of(const proto::LibvirtDomain& domain, const Path& directory) = 0;

  // At the source, before the move is opened. Adds to `saved` what takes too long for a list.
  virtual void prepare_to_leave(const std::string& /*uuid*/, proto::SavedDomain& /*saved*/) {}

  // Undefines this host's own definition of a domain that is about to arrive.
  struct Displaced {
    std::string kept;            // as undefine() returns
    std::shared_ptr<void> hold;  // keep it for as long as the arrival runs
  };
  virtual Displaced displace(const std::string& uuid) { return {undefine(uuid), {}}; }
  // Defines that again, unless the move has brought another. It does nothing while the domain is
  // arriving or has a move file. With an empty UUID, it does so for all that have no hold.
  virtual void restore_displaced(const std::string& /*uuid*/) {}

  // Defines a domain that is kArriving, and syncs that. It does nothing for a transient one.
  // Another host has written its XML and its local disks, so they are checked first. The result
  // throws if those disks would no longer pass. It asks no libvirtd, so a pause may call it.
  virtual std::function<void()> define_arrival(const proto::MoveFile& move) = 0;
  // Likewise, with a parked autostart, if it is active and has been undefined since.
  virtual void define_again(const proto::LibvirtDomain& domain,
                            const proto::SavedDomain& saved) = 0;
  // After Finish: adds the checkpoints of `saved`, and syncs them, the firmware's variables and the
  // TPM's state. The domain may have stopped or gone since.
  virtual void sync_arrival(const proto::LibvirtDomain& domain,
                            const proto::SavedDomain& saved) = 0;
  // Ends the domain's process if it still waits for Finish, and leaves any other alone.
  virtual void end_arrival(const proto::LibvirtDomain& domain, const Path& directory) = 0;
  // For an arrival that has ended and never ran: removes its definition, if it has one, and the
  // files that were made for it. It keeps no copy, and syncs.
  virtual void discard_arrival(const proto::LibvirtDomain& domain, const Path& directory) = 0;
  // Those that receive() has left: of one domain, or of all if the UUID is empty. For one, it then
  // does restore_displaced().
  virtual void remove_placeholders(const std::string& /*uuid*/) {}
  // For a stopped domain that this host keeps: removes what its moves have left beside its disks.
  // It does not throw.
  virtual void tidy_disks(const proto::LibvirtDomain&) {}

  // ---- For a manager that takes part in a move

  // At the source. Throws if the guest would have other hardware under that XML. Returns it as
  // libvirt would offer it, and makes it the definition in `saved`.
  virtual std::string check_destination_xml(const std::string& /*uuid*/, const std::string& xml,
                                            proto::SavedDomain& /*saved*/) {
    return xml;
  }
  // At the destination. The domain may use these too, while the result lives. It does not block.
  struct Prepared {
    std::vector<std::string> taps, writes, reads;
    bool is_by_manager = true;  // or else these are the local files that its move has brought
  };
  virtual std::shared_ptr<void> allow(const std::string& /*uuid*/, const Prepared&) { return {}; }

  // ---- Definitions. Each change is synced. All but define() do nothing if there is no such
  // domain.

  // Carries out an award. It gives the named disks to this host's definition, or else defines the
  // domain with them from `saved`, even if that was transient. If a disk is not named, it throws
  // Error::kConflict with the command that helps.
  virtual void define(const proto::DefineDomain& request) = 0;
  // Keeps a copy of the definition, its checkpoints, its TPM's state and its managed save, and
  // removes it. Returns where the copy is, or an empty text if there was nothing to keep.
  virtual std::string undefine(const std::string& uuid) = 0;
  // Only keeps that copy, for Vmm::set_undefines(), and needs no job of the domain's. It returns an
  // empty text if the definition must be left to undefine().
  virtual std::string prepare_to_undefine(const std::string& /*uuid*/) { return ""; }
  virtual void set_autostart(const std::string& uuid, bool autostart) = 0;
  virtual uint64_t memory_of_next_boot(const std::string& /*uuid*/) { return 0; }  // in bytes
  virtual void start(const std::string& uuid) = 0;  // as `virsh start`, unless it is active
  // As `virsh shutdown`. Throws Error::kConflict for a transient domain, which would be gone.
  virtual void shut_down(const std::string& /*uuid*/) {}
  virtual void label(const std::string& uuid, const proto::LabelDomain& labels) = 0;

  // ---- The move of a domain that is shut off: see libvirt/inventory/shut_off.h

  virtual std::optional<Description> describe_shut_off(const std::string& /*uuid*/) { return {}; }
  virtual proto::DomainFiles read_files(const std::string& /*uuid*/) { return {}; }
  // Begins a job, for which libvirt makes every change but `virsh define` wait. It lasts until the
  // result is dropped, or libvirtd ends. A call of the result ends it and undefines the domain in
  // one step, so that those who wait fail. That needs prepare_to_undefine().
  using DefinitionLock = std::function<void()>;
  virtual DefinitionLock lock_definition(const std::string& /*uuid*/) { return {}; }
  virtual void define_shut_off(const proto::MoveFile&, const proto::DomainFiles&) {
    throw Error(Error::kInvalid, "this host takes no domain that is shut off");
  }

  // ---- Local files: see agent/disks/

  virtual disks::Directories disk_directories() const { return {}; }  // it does not block
  // Completes "the host ...", or is empty if a missing file may be made there for that domain.
  virtual std::string why_no_place(const std::string& /*uuid*/, const Path&) { return ""; }
  virtual bool may_be_in_use(const Path&) { return true; }  // by any domain of this host
  // Whether the domain has that file among its disks, as it runs or for its next boot.
  virtual bool has_disk(const std::string& /*uuid*/, const Path&) { return true; }
  // These three ask no libvirtd. The first's result throws if others have written to that file
  // since.
  virtual std::function<void()> watch_own_copy(const File&, const Path&) {
    return [] {};
  }
  virtual std::string identity_of(const Path&) { return ""; }  // as storage_identity(), or empty
  struct Reading {                                             // see libvirt/storage/content.h
    std::optional<std::string> digest;
    int percent = 0;
  };
  virtual Reading digest_of(const Path&) { return {""}; }

  // ---- The fence

  // For the move files. It is on the disk that has libvirt's definitions, so that libvirt never
  // starts with a definition but without its move file. It need not exist. It does not block.
  virtual Path moves_dir() const = 0;
  // Makes libvirt refuse to start, restore or receive any domain whose UUID names a file in
  // moves_dir(). This costs little if the hook is in place.
  virtual void install_hook() = 0;
  // While a permit stands, the hook disregards that domain's present move file. It outlasts the
  // daemon, but not the boot. The call does not ask libvirtd.
  virtual void permit_starts(const std::string& /*uuid*/, bool /*is_permitted*/) {}
  // While a ban stands, the hook refuses to start any domain, and gives `reason`. It outlasts the
  // daemon, but not the boot. An empty reason lifts it. Neither call asks libvirtd.
  virtual void ban_starts(const std::string& /*reason*/) {}
  virtual bool bans_starts() { return false; }
  // libvirt shows a parked autostart as on, and lets it be switched off. But a host that boots
  // without the hook does not act on it. Both are synced. The first asks no libvirtd.
  virtual void park_autostart(const proto::LibvirtDomain& domain) = 0;
  virtual void unpark_autostart(const proto::LibvirtDomain& domain) = 0;

  // Call it once, before any instance is adopted. It undoes what moves have done to this host, if
  // `run_dir` has lost its notes of that. It does not ask libvirtd, and waits only briefly.
  virtual void undo_forgotten(const Path& /*run_dir*/) {}

  // ---- Autostarts: see libvirt/host/autostart_check.h. None of these calls asks libvirtd.

  // Once libvirt begins them, the hook holds them, and then refuses some until all have been tried.
  enum class Autostarts { kNotBegun, kHeld, kBeingRefused, kDecided };
  virtual Autostarts autostarts() { return Autostarts::kDecided; }
  struct Autostart {
    std::string uuid;
    std::string name;
    proto::BootDisks disks;
  };
  // The domains that have autostart, no process and no move file.
  virtual std::vector<Autostart> idle_autostarts() { return {}; }
  // Lets all but those UUIDs start. Returns false if it is too late for that.
  enum class Refusal { kWaits, kStays };
  virtual bool release_autostarts(const std::map<std::string, Refusal>&) { return false; }
  // Those that the hook has refused with kWaits. A wait outlasts the daemon, but not the boot. It
  // ends with any start of the domain, with its autostart or its definition, and with end_wait().
  virtual std::vector<Autostart> waiting_autostarts() { return {}; }
  virtual void end_wait(const std::string& /*uuid*/) {}
  // Whether the definition writes to disks, and no other host could write to one at the same time.
  virtual bool has_exclusive_disks(const std::string& /*name*/) { return false; }
  // Every domain of which this host has a definition, a process or a move file, by its UUID. The
  // value says whether it has a process.
  virtual std::map<std::string, bool> domains_in_files() {
    throw Error(Error::kUnknown, "this host cannot tell");
  }

  // ---- For `gangway doctor`

  virtual proto::ExaminedHost examine() { return {}; }
  // What other hosts need in guests.allow for a domain that this one has described.
  virtual std::set<std::string> entries_for(const proto::LibvirtDomain&) { return {}; }
  virtual void take_trial_step(const proto::TrialStep&) {}  // any but CHECK
};

// What the test domain of `gangway doctor --trial` has counted. Reading it blocks.
struct TrialProgress {
  uint32_t laps;
  uint32_t wrong_words;
};
TrialProgress read_trial_progress(const Memory& memory);

}  // namespace gangway::guest
