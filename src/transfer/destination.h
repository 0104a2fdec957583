#pragma once

#include "dedup/dedup_session.h"
#include "proto/move.pb.h"
#include "transfer/page_keeper.h"
#include "transfer/saving_estimate.h"

namespace gangway::transfer {

enum class SlowHosts { kAsk, kPassOver };

// How to speak to a source that is no PageSender.
struct Puller {
  std::function<Task<net::WithPayload<proto::Pulled>>(const proto::Pull&)> pull;
  std::function<void(const proto::PullAck&)> acknowledge;
};

// What all offers of one transfer share at its destination. Loop only.
struct Destination {
  const std::shared_ptr<dedup::DedupSession> session;
  PageSink& sink;
  const std::unique_ptr<PageKeeper> keeper;
  const net::ConnectionPtr source;
  const std::string label;  // for logs
  const std::shared_ptr<const void> receiving = session->receiving();
  SavingEstimate savings = {};
  proto::PageCounts received = {};  // as in MoveRecord. It lacks zero pages and the wire's headers
  bool stopped = false;
  std::optional<Puller> puller = {};
  std::shared_ptr<const dedup::StagedGuest::Layout> staged_layout = nullptr;  // of its guest

  bool is_within_rack() const { return source->peer().rack == session->rack(); }
  bool is_abandoned() const { return stopped || session->stopped(); }
  bool is_source_silent() const;     // its connection stays open meanwhile
  void check_not_abandoned() const;  // throws Error::kFailed

  Task<net::WithPayload<proto::Pulled>> pull(const net::WithPayload<proto::Pull>& request,
                                             bool in_bulk) const;
  void acknowledge(const proto::PullAck& ack) const;

  // A neighbour that is slow or unreachable has not failed until the rack's leader says so. Then it
  // is taken to have nothing. With kPassOver the result is absent once it is known to be slow.
  Task<std::optional<net::WithPayload<proto::Fetched>>> call_neighbour(
      std::string host, proto::Fetch request, SlowHosts slow_hosts = SlowHosts::kAsk) const;
};

}  // namespace gangway::transfer
