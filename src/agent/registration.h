#pragma once

#include <set>

#include "ledger/client/client.h"

namespace gangway::agent {

// Keeps this host registered in the ledger, even if the store is replaced. It lives as long as the
// loop runs. Loop only.
class Registration {
 public:
  // `find_unmanaged` asks the store which guests of this host it does not manage. A store gets no
  // record from this daemon before that, since a record that named none might be called safe.
  using FindUnmanaged = std::function<Task<std::set<std::string>>()>;
  using Describe = std::function<proto::HostRecord()>;  // it is asked again at each check-in
  Registration(ledger::Client& ledger, Describe describe, FindUnmanaged find_unmanaged)
      : ledger_(ledger),
        describe_(std::move(describe)),
        find_unmanaged_(std::move(find_unmanaged)) {}

  Task<> make();  // returns once the ledger has the record
  // Never returns. Whenever it has had to register again, it calls `catch_up` until that succeeds.
  Task<> keep(std::function<Task<>()> catch_up);
  void on_store_changed();

  void set_disk_failed(bool failed);

  // See HostRecord.unmanaged_guests.
  void set_unmanaged(const std::string& guest, bool unmanaged);
  const std::set<std::string>& unmanaged() const { return unmanaged_; }

 private:
  Task<> try_to_register();
  void renew_soon();
  Task<> renew_if_due(const std::function<Task<>()>& catch_up);
  proto::HostRecord record() const;

  ledger::Client& ledger_;
  const Describe describe_;
  const FindUnmanaged find_unmanaged_;
  std::set<std::string> unmanaged_;
  int store_changes_ = 0;
  std::optional<int> searched_at_;  // `store_changes_` when the last complete search began
  bool disk_failed_ = false;
  bool due_ = false;
  CondVar changed_;
};

}  // namespace gangway::agent
