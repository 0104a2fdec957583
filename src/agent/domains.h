#pragma once

#include "agent/domain_watcher.h"

namespace gangway::agent {

// The parts of an agent that exist only on a host with libvirt. It lives as long as the loop runs.
// Loop only.
class Domains {
 public:
  Domains(std::unique_ptr<guest::DomainHost> host, const Path& data_dir, const Path& run_dir,
          ledger::FencedLedgerClient& ledger, LocalGuests& guests,
          DomainWatcher::ReconcileSoon reconcile_soon)
      : libvirt_(std::move(host)),
        notes_(data_dir, run_dir),
        reconciler_(libvirt_, notes_, ledger, guests),
        watcher_(libvirt_, notes_, reconciler_, ledger, guests, std::move(reconcile_soon)) {}

  DomainReconciler& reconciler() { return reconciler_; }
  DomainWatcher& watcher() { return watcher_; }

 private:
  Libvirt libvirt_;
  DomainNotes notes_;
  DomainReconciler reconciler_;
  DomainWatcher watcher_;
};

}  // namespace gangway::agent
