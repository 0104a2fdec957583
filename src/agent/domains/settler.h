#pragma once

#include "agent/domains/inventory.h"
#include "agent/domains/move_hooks.h"
#include "agent/domains/notices.h"
#include "agent/domains/rules.h"

namespace gangway::agent {

class DiskParts;
class NovaHost;

// What the parts of a host with libvirt share. It lives as long as the loop runs.
struct DomainParts {
  ledger::FencedLedgerClient& ledger;
  LocalGuests& guests;
  Libvirt libvirt;
  MoveFiles files;
  MoveHooks hooks;
  DomainNotices notices{ledger.unfenced()};
  Inventory inventory{libvirt, files, guests};
  NovaHost* nova = nullptr;  // if its configuration has a [nova]
  // By UUID, for shut-off domains that leave. Each ends with its move's verdict, or with its file.
  std::map<std::string, guest::DomainHost::DefinitionLock> locks;
  DiskParts* disks = nullptr;
};

// Carries out next_step() for one move file, until the file is gone or must wait. It is the only
// path by which a move leaves a domain defined, undefined or started. Loop only. The caller holds
// the guest's lock, so the move is not running.
class Settler {
 public:
  Settler(DomainParts& parts, proto::MoveFile file) : parts_(parts), file_(std::move(file)) {}

  // Returns false if the move waits for the ledger to change. Throws Error::kCorrupt if the ledger
  // and this host contradict each other.
  Task<bool> settle();

 private:
  using Report = proto::ChangeGuest::Report;

  Task<> gather_facts();
  bool has_dead_copy() const;
  Task<> tidy_dead_copy();
  Task<> take(MoveStep step);
  Task<> resume();
  Task<> resume_arrival();
  Task<> end_process();
  Task<> check_left_copy();
  Task<> end_spare_copy();
  Task<> undefine();
  Task<> undefine_locked(guest::DomainHost::DefinitionLock lock);
  Task<> define_again();
  Task<> sync_arrival();
  Task<> report_arrival(Report::What what);
  Task<> report(Report::What what);
  Task<> report_wait(proto::Verdict::Wait::Cause cause);
  Task<> release(bool start);
  Task<bool> is_edited();
  void tell_undefined(const std::string& kept, bool is_edited);
  Error why_fenced() const;

  DomainParts& parts_;
  const proto::MoveFile file_;
  const std::string& name_ = file_.guest().name();
  const proto::LibvirtDomain& domain_ = file_.guest().libvirt();
  const MoveId move_{file_.move()};
  const Path directory_ = parts_.guests.directory_of(InstanceId{file_.instance()});
  std::optional<proto::GuestRecord> record_;
  MoveFacts facts_;
  std::shared_ptr<guest::LocalGuest> instance_;  // the move's, unless it has gone
  std::string refusal_;                          // why an arrival could not be resumed
  std::string doubt_;                            // about the disks of a domain that was returned
  bool has_undefined_ = false;
};

}  // namespace gangway::agent
