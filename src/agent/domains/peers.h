#pragma once

#include "agent/domains/libvirt.h"
#include "ledger/client/client.h"

namespace gangway::agent {

using Objections = std::map<std::string, proto::Objection::Kind>;  // by UUID

// Asks all other hosts directly whether they have a domain, and answers them in turn. It needs no
// control host, no rack leader and no libvirtd, since a site that regains power may have none yet.
// It lives as long as the loop runs. Loop only.
class Peers {
 public:
  // `file` keeps their names and addresses. This reads it, and blocks.
  Peers(net::Network& network, ledger::Client& ledger, Libvirt& libvirt, Path file);

  Task<> follow();  // keeps that file up to date, and never returns

  // RUNS for each domain that a peer runs. The others are UNKNOWN, unless every host of the fleet
  // has said by the deadline that it does not have them at all. It throws nothing.
  Task<Objections> ask(std::vector<std::string> uuids, Time deadline);
  Task<proto::PeerAnswer> answer(proto::AskPeer question);

 private:
  Task<> fetch();
  Task<proto::PeerAnswer> ask_one(proto::Peers::Host peer, Time deadline);

  net::Network& network_;
  ledger::Client& ledger_;
  Libvirt& libvirt_;
  const Path file_;
  proto::Peers peers_;                        // with this host
  std::optional<proto::Peers::Host> silent_;  // one that did not answer the last question
  Semaphore one_look_;
  Time looked_at_ = Time::min();
  proto::PeerAnswer own_domains_;  // as of that time
};

}  // namespace gangway::agent
