#pragma once

#include "agent/domains/libvirt.h"
#include "agent/domains/notices.h"
#include "ledger/client/fenced_client.h"

namespace gangway::agent {

// Ends the empty QEMU that a broken `virsh migrate` has left on this host, once the domain has been
// lost with its own host. No host starts a domain that is active anywhere. Loop only.
class AbandonedCopies {
 public:
  AbandonedCopies(Libvirt& libvirt, DomainNotices& notices, ledger::FencedLedgerClient& ledger)
      : libvirt_(libvirt), notices_(notices), ledger_(ledger) {}

  struct Wait {
    Time next_look = Time::min();
    uint64_t lost_instance = 0;  // by the last look
  };
  // For each look at a domain that is in transit and is no guest here. The caller keeps `wait` for
  // as long as the domain is active.
  Task<> look_at(guest::DomainHost::Description found, Wait& wait);

 private:
  Task<std::optional<proto::GuestRecord>> find_lost(guest::DomainHost::Description found);

  Libvirt& libvirt_;
  DomainNotices& notices_;
  ledger::FencedLedgerClient& ledger_;
};

}  // namespace gangway::agent
