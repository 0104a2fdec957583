#pragma once

#include "agent/image_repairer.h"
#include "guest/local_guest.h"
#include "vault/scrubber.h"
#include "vault/vault_gc.h"

namespace gangway::agent {

// Keeps this host's vault as the ledger says. It reads the host's duties and hands them to the
// garbage collector, the repairer and the scrubber, and it restores guests from their images. It
// lives as long as the loop runs. Loop only.
class VaultReconciler {
 public:
  VaultReconciler(vault::Vault& vault, rack::Member& member, ledger::FencedLedgerClient& ledger,
                  const LocalGuests& copies);

  // Has it read its duties again. `verify_all` is for when the disk may have lost anything.
  void wake(bool verify_all = false);

  // Fills an empty copy, and proves it equal to the guest at its commit. Throws Error::kCorrupt if
  // every holder has been asked and no whole image can be had, and otherwise something that is
  // worth another try.
  Task<> restore(guest::LocalGuest& copy, proto::Image image);

 private:
  using Logs = std::vector<std::shared_ptr<vault::Log>>;

  Task<> follow_duties();
  Task<> poll();
  Task<> reconcile();
  Task<> collect_garbage(const Logs& logs, const proto::Duties& duties);

  vault::Vault& vault_;
  rack::Member& member_;
  ledger::FencedLedgerClient& ledger_;
  ImageRepairer repairer_;
  vault::VaultGc gc_{vault_};
  vault::Scrubber scrubber_{vault_};

  int restoring_ = 0;
  bool woken_ = false;
  bool verify_all_ = false;
  Signal waking_;
};

}  // namespace gangway::agent
