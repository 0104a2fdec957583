#pragma once

#include "agent/disks/arriving_files.h"
#include "agent/disks/sender.h"

namespace gangway::agent {

// The part of an agent that copies domains' local files. It lives as long as the loop runs. Loop
// only.
class LocalDisks {
 public:
  LocalDisks(move::Host& host, guest::DomainHost& domains, dedup::Service& dedup, Path run_dir)
      : parts_(host, domains, std::move(run_dir)), arrivals_{parts_, dedup} {}

  void route(net::Router& router, const bool& is_ready);  // as in Moves
  DiskParts& parts() { return parts_; }
  // Those of the record's open move. Null if the domain has none. Throws if they are not coming.
  std::shared_ptr<ArrivingFiles> files_of(const proto::GuestRecord& record) const;
  bool is_arriving(uint64_t move) const {
    return arrivals_.by_move.contains(move) && !arrivals_.by_move.at(move).expired();
  }

 private:
  Task<proto::Done> begin(proto::BeginFiles request, net::ConnectionPtr source);
  Task<FileSource> describe(net::ConnectionPtr connection, std::string gang,
                            proto::GuestDefinition guest);
  std::shared_ptr<ArrivingFiles> find(uint64_t move) const;

  DiskParts parts_;
  Arrivals arrivals_;
};

}  // namespace gangway::agent
