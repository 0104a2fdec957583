#pragma once

#include <set>

#include "guest/vmm.h"
#include "proto/doctor.pb.h"
#include "proto/domains.pb.h"

namespace gangway::guest {

// A host's libvirt, apart from the instances that Gangway has taken up: those are each a Vmm.
// Domains are named by their UUIDs. Any thread may call. Every call blocks, for a bounded time, and
// throws Error. One that throws Error::kUnknown may still take effect.
class DomainHost {
 public:
  struct Listed {
    std::string uuid;
    std::string name;
    bool active = false;  // it has a process, which may be paused
    enum Motion { kRuns, kSuspended, kDiskError, kStopsForOtherReason };
    Motion motion = kRuns;  // if it is active
  };
  struct Description {
    proto::GuestDefinition definition;  // without a name or a digest
    proto::SavedDomain saved;
    uint64_t stamp = 0;       // as stamp_of() gave it just before
    bool in_transit = false;  // it is paused because somebody is starting or migrating it
    std::set<Path> disks;     // the files that `saved` writes as disks
  };

  virtual ~DomainHost() = default;

  virtual std::vector<Listed> list() = 0;
  virtual std::optional<Description> describe(const std::string& uuid) = 0;  // if it is active
  virtual std::optional<Description> describe_stopped(const std::string& uuid) = 0;  // if it is not
  // A number that changes whenever the domain is defined again, even unchanged, and with its
  // autostart, checkpoints and snapshots. It outlasts a reboot. 0 if libvirt keeps none of these.
  virtual uint64_t stamp_of(const std::string& uuid) = 0;
  // The next two ask no libvirtd, and take microseconds.
  struct Stamps {
    uint64_t definition = 0;  // as stamp_of()
    uint64_t transient = 0;   // if it has no definition: this changes with its live XML
    bool operator==(const Stamps&) const = default;
  };
  virtual Stamps stamps_of_active(const proto::LibvirtDomain& domain) = 0;
  // A number that nearly always changes when any domain is started, stopped or changed.
  virtual uint64_t activity() = 0;
  // Whether Gangway has paused the domain, as the instance whose directory has been lost. It asks
  // no libvirtd.
  virtual bool is_held(const proto::LibvirtDomain&, const Path& /*directory*/) { return false; }
  // Whether that instance arrived for a move that was never finished, so that the guest has not run
  // in it. It needs neither run_dir nor libvirtd.
  virtual bool is_unfinished(const proto::LibvirtDomain&, const Path& /*directory*/) {
    return false;
  }
  // Whether libvirt is ending the domain's process because a migration has succeeded. It asks no
  // libvirtd.
  virtual bool is_migration_ending(const proto::LibvirtDomain&) { return false; }
  // Whether libvirt has prepared a process for a migration to this host, and has not been told to
  // finish it. The guest has never run in that process, and to end it only fails the migration.
  virtual bool awaits_migration(const proto::LibvirtDomain&) { return false; }
  virtual bool end_if_awaits_migration(const proto::LibvirtDomain&) { return false; }  // if it did
  // For each need, why this host does not meet it, or an empty text if it does.
  virtual std::vector<std::string> check_needs(const std::vector<std::string>& needs) = 0;

  // These two are the only calls that replace or remove a definition, and they survive a loss of
  // power. They first keep a copy of it, of its checkpoints and of its managed save, and return
  // where that is. They return an empty text if there was nothing to keep. define() makes the
  // domain as `saved` says, so it undefines one that is to be transient.
  virtual std::string define(const std::string& uuid, const proto::SavedDomain& saved) = 0;
  virtual std::string undefine(const std::string& uuid) = 0;
  // Adds the autostart and the checkpoints of `saved` to a definition that is here already. Returns
  // false, and does nothing, if there is none.
  // Only a definition that `may_be_own` has its disks mended.
  virtual bool complete(const std::string& uuid, const proto::SavedDomain& saved,
                        bool may_be_own) = 0;
  // Only keeps those, for Vmm::set_undefines(), and needs no job of the domain's. It returns an
  // empty text if the definition must be left to undefine().
  virtual std::string prepare_to_undefine(const std::string& /*uuid*/) { return ""; }
  // As define(), for a domain that has never come from another host. If this host wrote `saved`,
  // it may have whatever the domain had here.
  virtual std::string define_native(const std::string& uuid, const proto::SavedDomain& saved) {
    return define(uuid, saved);
  }

  // Starts the domain paused, unless it is active. It changes no definition and no managed save.
  // kOwn is this host's definition if it has one, and else `saved`. It refuses `saved` if its disks
  // show that it is out of date, by an overlay or by a change mark of the instance `last_run`.
  // kNative is as kOwn, for a domain that has never come from another host.
  // kSavedNative is as kSaved, for such a domain.
  enum class From { kOwn, kNative, kSaved, kSavedNative };
  virtual void boot(const std::string& uuid, const proto::SavedDomain& saved, From from,
                    uint64_t last_run) = 0;
  // Writes or removes a mark beside each disk. It tells other hosts that the instance has a newer
  // definition than the store.
  virtual void set_change_mark(const std::string& /*uuid*/, uint64_t /*instance*/,
                               const std::set<Path>& /*disks*/, bool /*is_changed*/) {}
  // For a domain that has never run here, before boot(): see libvirt/definition/left_state.h.
  virtual void set_left_state_aside(const std::string& /*uuid*/, const proto::SavedDomain&) {}
  virtual bool has_managed_save(const std::string& uuid) = 0;
  // See libvirt/domain_log.h.
  virtual bool is_logged_as_stopped(const std::string& /*name*/) { return false; }
  virtual void label(const std::string& uuid, const proto::LabelDomain& labels) = 0;
  // These two do nothing if there is no such domain. The first survives a loss of power.
  virtual void clear_autostart(const std::string& uuid) = 0;
  virtual void start_if_autostart(const std::string& uuid) = 0;
  // Clears it, and returns true, if the domain's next boot would take more memory than that.
  virtual bool clear_autostart_above(const std::string& /*uuid*/, uint64_t /*bytes*/) {
    return false;
  }

  // For the files that guard domains. It is on the disk that has libvirt's definitions, so that
  // libvirt never starts with a definition but without its guard. It does not block.
  virtual Path guards_dir() const = 0;
  // For a second file of each, out of reach of the tools that manage libvirt's configuration.
  // Either file guards the domain. It is empty if there is no such place.
  virtual Path spare_guards_dir() const { return {}; }
  // Makes libvirt refuse to start any domain whose UUID names a file in `guarded` but none in
  // `permitted`. While a guarded one is stopped or migrated away, there is also UUID.stopped in
  // `guarded`; after a migration, UUID.migrated in `permitted` too. Each start but a move's makes
  // UUID.runs in `guarded`, and the stop removes it. UUID.asked in `guarded` refuses a start too,
  // unless `permitted` has that name or the UUID. This costs little if the guard is in place.
  virtual void install_guard(const Path& guarded, const Path& permitted) = 0;

  // Call it once, before any instance is adopted. It undoes what moves have done to this host, if
  // `run_dir` has lost its notes of that. It does not ask libvirtd, and waits only briefly.
  virtual void undo_forgotten(const Path& /*run_dir*/) {}

  // These are for `gangway doctor`. The last takes any step but CHECK.
  virtual proto::ExaminedHost examine() { return {}; }
  virtual void take_trial_step(const proto::TrialStep&) {}
};

// What the test domain of `gangway doctor --trial` has counted. Reading it blocks.
struct TrialProgress {
  uint32_t laps;
  uint32_t wrong_words;
};
TrialProgress read_trial_progress(const Memory& memory);

// In an instance's directory: the id of its last move from this host. A Hold keeps a copy of it.
inline constexpr char kLastMove[] = "last-move";

inline Path permits_dir(const Path& run_dir) { return run_dir / "permitted-domains"; }

// It does not block.
std::unique_ptr<DomainHost> open_domain_host(const Settings& settings);

}  // namespace gangway::guest
