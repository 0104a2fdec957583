#pragma once

#include "move/guest_pages.h"
#include "transfer/page_receiver.h"

namespace gangway::move {

// Takes a move's pages at its destination. For a domain it begins before there is an instance. Loop
// only.
class ArrivingPages {
 public:
  ArrivingPages(rack::Member& member, std::shared_ptr<dedup::DedupSession> session,
                net::ConnectionPtr source, const proto::GuestRecord& record,
                std::unique_ptr<GuestSink> sink);

  Task<proto::Accepted> accept(const proto::Offer& offer);
  Task<> attach(std::shared_ptr<guest::LocalGuest> local_guest);  // as GuestSink's
  void stop();                                                    // when the move has failed
  void end();                                                     // when it is over, either way

  const GuestSink& sink() const { return *sink_; }
  transfer::PageReceiver& receiver() { return receiver_; }
  const net::ConnectionPtr& source() const { return source_; }

 private:
  rack::Member& member_;
  const net::ConnectionPtr source_;
  const proto::OpenedMove move_;
  const std::unique_ptr<GuestSink> sink_;
  transfer::PageReceiver receiver_;
  std::optional<size_t> offered_early_;  // while there is no instance, and may yet be one
  CondVar changed_;
};

}  // namespace gangway::move
