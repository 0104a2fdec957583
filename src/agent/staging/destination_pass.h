#pragma once

#include "dedup/staging_disk.h"
#include "transfer/page_receiver.h"

namespace gangway::agent {

// The destination's end of one pass over a guest. It takes offers as a move does, but has no
// instance: the pages go only to this host's disk. Loop only.
class DestinationPass {
 public:
  DestinationPass(std::shared_ptr<dedup::DedupSession> session, dedup::StagingDisk& disk,
                  const proto::StagedGuest& guest, size_t pages, net::ConnectionPtr source);

  // Throws Error::kNoRoom if its pages may not fit.
  Task<proto::Accepted> accept(const proto::Offer& offer);
  Task<> sync() { return staged_.sync(log_, *guest_); }
  Task<> finish();  // as sync(), once every page has been offered
  void stop() { receiver_.stop(); }

 private:
  Task<> check_neighbours();

  dedup::RackPeers& peers_;
  dedup::StagingDisk& disk_;
  const std::shared_ptr<vault::Log> log_;
  dedup::StagedPages& staged_;
  const uint64_t losses_at_start_ = staged_.losses();
  const std::shared_ptr<dedup::StagedGuest> guest_;
  const std::unique_ptr<transfer::PageSink> sink_;
  transfer::PageReceiver receiver_;
  size_t offered_ = 0, next_check_ = 0;  // in pages
  Semaphore checking_;
};

}  // namespace gangway::agent
