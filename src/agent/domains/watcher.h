#pragma once

#include "agent/domains/reconciler.h"

namespace gangway::agent {

// Makes the ledger agree with libvirt: it notices the domains that others start, stop, change or
// bring here. It changes only records, and leaves the rest to `reconcile_soon`. It asks libvirt
// again and again, since events are lost whenever either daemon restarts. Loop only.
class DomainWatcher {
 public:
  using ReconcileSoon = std::function<void(const std::string& guest)>;

  DomainWatcher(Libvirt& libvirt, const DomainNotes& notes, const DomainReconciler& reconciler,
                ledger::FencedLedgerClient& ledger, LocalGuests& guests,
                ReconcileSoon reconcile_soon)
      : libvirt_(libvirt),
        notes_(notes),
        reconciler_(reconciler),
        ledger_(ledger),
        guests_(guests),
        reconcile_soon_(std::move(reconcile_soon)) {}

  Task<> run();  // never returns

  bool is_guarded() const { return is_guarded_; }  // see DomainHost::install_guard()

  // Brings the instance's record up to date, and returns the domain as libvirt has it now. Throws
  // if the instance does not go on as the guest.
  Task<proto::GuestDefinition> refresh(std::shared_ptr<guest::LocalGuest> instance);

 private:
  struct Seen {
    Time next_look;
    bool looking = false;
    uint64_t instance = 0;  // these two are what the ledger was last known to have
    uint64_t digest = 0;
    std::string last_error;
  };

  Task<> look();
  Task<> look_at(std::string uuid);
  Task<> take_up(std::string uuid);
  Task<bool> take_up_as(std::string name, guest::DomainHost::Description found,
                        DomainReconciler::Record record);
  Task<> publish(std::shared_ptr<guest::LocalGuest> instance, proto::ChangeGuest change);
  proto::ChangeGuest describe(const std::string& name, guest::DomainHost::Description found) const;

  Libvirt& libvirt_;
  const DomainNotes& notes_;
  const DomainReconciler& reconciler_;
  ledger::FencedLedgerClient& ledger_;
  LocalGuests& guests_;
  const ReconcileSoon reconcile_soon_;
  Semaphore taking_up_;  // in the store, one host's take-ups would only conflict
  bool is_guarded_ = false;
  std::map<std::string, Seen> seen_;  // the active domains, by UUID
};

}  // namespace gangway::agent
