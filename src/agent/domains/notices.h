#pragma once

#include <deque>

#include "ledger/client/client.h"

namespace gangway::agent {

// Logs what this host has done to a domain, and has it logged as an event. A notice waits in memory
// until the store has it. It lives as long as the loop runs. Loop only.
class DomainNotices {
 public:
  explicit DomainNotices(ledger::Client& ledger) : ledger_(ledger) {}

  // control/fleet/notices.cc lists the kinds.
  void add(const std::string& guest, std::string_view kind, const std::string& text);
  const std::deque<proto::Notices::Notice>& waiting() const { return waiting_; }

 private:
  Task<> send();

  ledger::Client& ledger_;
  std::deque<proto::Notices::Notice> waiting_;
};

}  // namespace gangway::agent
