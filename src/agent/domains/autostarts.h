#pragma once

#include "agent/domains/libvirt.h"
#include "agent/domains/notices.h"
#include "agent/domains/peers.h"

namespace gangway::agent {

struct SecondCopy {
  std::string guest;
  std::string reason;  // completes "it has autostart here, but ..."
  std::string remedy;
};

// The domains that this host's next boot would autostart although another host runs them. It asks
// the coordinator, unless no domain with autostart is shut off here. Throws if it cannot tell.
Task<std::vector<SecondCopy>> find_second_copies(Libvirt& libvirt, ledger::Client& ledger);

// Lets a domain autostart only on evidence that it will not run twice: the coordinator's word, or
// that of all peers, or disks that keep a second copy out. Without any, the domain waits, and this
// starts it later. See journal/autostart-check.md. It lives as long as the loop runs. Loop only.
class Autostarts {
 public:
  Autostarts(Libvirt& libvirt, ledger::Client& ledger, DomainNotices& notices, Peers& peers)
      : libvirt_(libvirt), ledger_(ledger), notices_(notices), peers_(peers) {}

  Task<> run();  // returns once no autostart of this boot is held or waits

 private:
  using Domain = guest::DomainHost::Autostart;

  Task<> release();
  Task<bool> start_waiting();  // returns whether any waited
  Task<Objections> find_objections(std::vector<Domain> domains,
                                   proto::AskAutostarts::Moment moment);
  void announce(const Domain& domain, proto::Objection::Kind objection);

  Libvirt& libvirt_;
  ledger::Client& ledger_;
  DomainNotices& notices_;
  Peers& peers_;
  bool has_coordinator_answered_ = false;
  std::map<std::string, proto::Objection::Kind> announced_;  // by UUID
};

}  // namespace gangway::agent
