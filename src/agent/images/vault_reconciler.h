#pragma once

#include "agent/images/image_repairer.h"
#include "guest/local_guest.h"
#include "replication/scrubber.h"
#include "vault/vault_gc.h"

namespace gangway::agent {

// Makes this host's vault agree with the ledger. It reads which replicas the host must hold, and
// passes that to the garbage collector, the repairer and the scrubber. It also restores guests from
// their images. It lives as long as the loop runs. Loop only.
class VaultReconciler {
 public:
  VaultReconciler(vault::Vault& vault, rack::Member& member, ledger::FencedLedgerClient& ledger,
                  dedup::Service& dedup, const LocalGuests& local_guests, bool scrubs);

  // Asks it to read its assignments again. Set `verify_all` if the disk may have lost data.
  void wake(bool verify_all = false);

  // Fills an empty instance, and proves that it equals the guest at its commit. Throws
  // Error::kCorrupt if every holder has answered and none has a whole image. After any other error,
  // another try may succeed.
  Task<> restore(guest::LocalGuest& local_guest, proto::Image image);

  // When a restore or a repair last got further.
  Time worked_at() const { return std::max(restored_at_, repairer_.worked_at()); }

 private:
  using Logs = std::vector<std::shared_ptr<vault::Log>>;

  Task<> follow_assignments();
  Task<> poll();
  Task<> reconcile();
  Task<> collect_garbage(const Logs& logs, const proto::HostAssignments& assignments);

  vault::Vault& vault_;
  rack::Member& member_;
  ledger::FencedLedgerClient& ledger_;
  ImageRepairer repairer_;
  vault::VaultGc gc_{vault_};
  replication::Scrubber scrubber_{vault_};

  int restoring_ = 0;
  Time restored_at_;
  bool woken_ = false;
  bool verify_all_ = false;
  CondVar waking_;
};

}  // namespace gangway::agent
