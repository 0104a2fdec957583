#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/async.h"
#include "base/file.h"
#include "proto/domains.pb.h"

namespace gangway::agent {

// This host's notes of the domains that Gangway may start elsewhere, by UUID. They survive a loss
// of power.
//
// libvirt starts a domain that has autostart before anybody can ask the ledger. So the notes also
// guard the domains: libvirt's hook refuses to start one that has a note but no permit. Permits are
// in run_dir, and end with the boot. A Hold withdraws one too. Loop only; calls about one domain
// must not overlap.
//
// Each note has a spare, which guards the domain as well, and replaces a note that others have
// removed. A spare names no instance, since what was beside the note has gone with it.
class DomainNotes {
 public:
  DomainNotes(Path notes_dir, Path permits_dir, Path spares_dir = {});  // blocks

  const Path& notes_dir() const { return notes_dir_; }
  const Path& permits_dir() const { return permits_dir_; }

  const std::map<std::string, proto::DomainNote>& all() const { return notes_; }
  const proto::DomainNote* find(const std::string& uuid) const;

  enum class Permit { kGive, kLeave, kWithdraw };
  Task<> write(std::string uuid, proto::DomainNote note, Permit permit);
  // With `stays_unseen`, a start since the note was written still counts: see unseen().
  Task<> erase(std::string uuid, bool stays_unseen = false);

  // The domains whose XML another host has written, and that have no note to say so: they are
  // arriving, or are to be taken up anew. That outlasts run_dir, and need not outlast the boot.
  const std::set<std::string>& foreign() const { return foreign_; }
  Task<> set_foreign(std::string uuid);
  Task<> forget_foreign(std::string uuid);  // for one that is not active, unless it is arriving

  // The calls below are for files beside a note. They block, and any thread may call.

  // The last definition that the ledger is known to have, by DomainHost::stamp_of(). No other is
  // ever undefined. It survives a loss of power.
  struct Stamp {
    uint64_t first_instance = 0;  // as in the guest's record
    uint64_t instance = 0;
    uint64_t stamp = 0;
    bool operator==(const Stamp&) const = default;
  };
  Stamp stamp(const std::string& uuid) const;
  void set_stamp(const std::string& uuid, Stamp stamp) const;

  // The record's `redefinitions` that this host has heard of, or was about to bring about. A record
  // with more shows that this host's disk has gone back in time. It survives a loss of power.
  uint64_t redefinitions(const std::string& uuid, const proto::DomainNote& note) const;
  void set_redefinitions(const std::string& uuid, uint64_t instance, uint64_t count) const;

  // What ChangeMarks knows of that definition, for a later daemon in this boot.
  struct Published {
    uint64_t instance = 0;
    uint64_t digest = 0;
    std::set<Path> disks;
    bool operator==(const Published&) const = default;
  };
  Published published(const std::string& uuid) const;
  void set_published(const std::string& uuid, const Published& published) const;

  // Whether libvirt had stopped running the domain while this host still had power. It survives a
  // loss of power, and needs no store.
  bool was_stopped(const std::string& uuid) const;
  using StopTime = std::optional<std::filesystem::file_time_type>;
  StopTime stopped_at(const std::string& uuid) const;  // the hook renews it at each stop
  void set_stopped(const std::string& uuid, bool stopped) const;

  // Whether it has stopped because others migrated it, in this boot.
  bool was_migrated(const std::string& uuid) const;

  // The domains that libvirt has started, and has not stopped, and that have not been taken
  // up since. That survives a loss of power.
  std::set<std::string> unseen() const;
  void clear_unseen(const std::string& uuid) const;

  // Guards a domain from before the ledger is asked to take it up until it has a note, since the
  // ledger may have its record from then on. It refuses no start in this boot.
  void guard_early(const std::string& uuid, const std::string& boot_id) const;
  std::map<std::string, std::string> early_guards() const;  // their boot ids, by UUID
  void clear_early_guard(const std::string& uuid) const;

  // The last instance that a move has brought in this boot, or 0. There need be no note. Only this
  // shows that an instance without a note is Gangway's to define or to destroy.
  uint64_t arrival(const std::string& uuid) const;
  void set_arrival(const std::string& uuid, uint64_t instance, bool is_vacant = false,
                   const std::string& guest = "") const;
  std::map<std::string, std::string> arrivals() const;  // their guests, by UUID
  // Whether this host had no definition of the domain as that instance came.
  bool was_vacant(const std::string& uuid, uint64_t instance) const;
  // For an arrival that has ended: whether anybody could have resumed it, if the daemon was down.
  // Once Finish has been called that is so, unless libvirt's hook saw it end inside its job.
  bool was_resumable(const std::string& uuid, uint64_t instance) const;

 private:
  void write_spare(const std::string& uuid, proto::DomainNote note) const;
  void restore_from_spares() const;

  const Path notes_dir_;
  const Path permits_dir_;
  const Path spares_dir_;
  std::map<std::string, proto::DomainNote> notes_;
  std::set<std::string> foreign_;
  mutable std::mutex beside_;  // for writing the files beside the notes
};

}  // namespace gangway::agent
