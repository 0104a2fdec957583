#pragma once

#include <set>

#include "ledger/client.h"

namespace gangway::agent {

// Keeps this host's record in the ledger, whichever store comes and goes. It lives as long as the
// loop runs. Loop only.
class Registration {
 public:
  Registration(ledger::Client& ledger, proto::HostRecord host)
      : ledger_(ledger), host_(std::move(host)) {
    host_.set_unmarked(!ledger.has_mark());
  }

  Task<> make();  // returns once the ledger has the record
  // Never returns. Whenever it has had to register again, it calls `catch_up` until that succeeds.
  Task<> keep(std::function<Task<>()> catch_up);
  void renew_soon();

  // See HostRecord.unmanaged_guests.
  void set_unmanaged(const std::string& guest, bool unmanaged);

 private:
  Task<> renew_if_due(const std::function<Task<>()>& catch_up);
  proto::HostRecord record() const;

  ledger::Client& ledger_;
  proto::HostRecord host_;
  std::set<std::string> unmanaged_;
  bool due_ = false;
  Signal changed_;
};

}  // namespace gangway::agent
