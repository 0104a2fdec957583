#pragma once

#include "agent/domains/libvirt.h"
#include "agent/domains/notes.h"
#include "ledger/client/fenced_client.h"

namespace gangway::agent {

// Gives a record to each domain that ran here until this host went down, and that the store does
// not know: no daemon had seen it yet, or the store has been replaced. The coordinator then decides
// whether it starts. It lives as long as the loop runs. Loop only.
class UnlistedDomains {
 public:
  using Record = std::optional<proto::GuestRecord>;
  using ReconcileSoon = std::function<void(const std::string& guest)>;

  UnlistedDomains(Libvirt& libvirt, DomainNotes& notes, ledger::FencedLedgerClient& ledger,
                  ReconcileSoon reconcile_soon)
      : libvirt_(libvirt),
        notes_(notes),
        ledger_(ledger),
        reconcile_soon_(std::move(reconcile_soon)) {}

  Task<> find_unseen();  // once, when the daemon starts

  // The caller holds the guest's lock. Returns the record as it stands afterwards.
  Task<Record> list(std::string guest, Record record);
  void on_note_erased(const std::string& uuid);

 private:
  struct Unseen {
    std::string uuid;
    std::string unique_name;
  };

  Task<> choose_name(std::string uuid);
  Task<> list_unseen(std::string guest, Record& record);
  Task<> end_early_guard(std::string uuid, std::string boot_id, const Record& record,
                         bool is_deleted);
  Task<> list_former(std::string guest, Record& record);
  Task<bool> report(std::string guest, std::string uuid, proto::Restart::Origin origin,
                    Record& record);

  Libvirt& libvirt_;
  DomainNotes& notes_;
  ledger::FencedLedgerClient& ledger_;
  const ReconcileSoon reconcile_soon_;
  std::map<std::string, Unseen> unseen_;  // by the names that their guests are to have
  std::set<std::string> settled_;  // the UUIDs of earlier boots' notes that need no new record
};

}  // namespace gangway::agent
