#pragma once

#include "move/early_room.h"
#include "move/guest_pages.h"
#include "move/host.h"
#include "transfer/page_receiver.h"

namespace gangway::move {

// Takes a move's pages at its destination. For a domain it begins before there is an instance. Loop
// only.
class ArrivingPages {
 public:
  ArrivingPages(Host& host, std::shared_ptr<dedup::DedupSession> session, net::ConnectionPtr source,
                const proto::GuestRecord& record, std::unique_ptr<GuestSink> sink);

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
  std::unique_ptr<EarlyRoom> early_room_;  // until the sink has an instance
  bool is_stopped_ = false;
  CondVar changed_;
};

}  // namespace gangway::move
