#pragma once

#include "rack/grant_account.h"
#include "rack/grant_stock.h"

namespace gangway::rack {

// Gets a leader's grants from the leader of one rack that it sends to. Loop only.
//
// While that rack's uplink has much room, it asks ahead, for many senders at once. A host's ask
// then costs this leader half of the messages, and does not wait for the other leader's loop.
// Otherwise it passes each ask on, so that the other leader decides whose turn it is.
// journal/wide-racks.md has the measurements.
class InboundGrants : public std::enable_shared_from_this<InboundGrants> {
 public:
  explicit InboundGrants(std::shared_ptr<GrantAccount> account) : account_(std::move(account)) {}

  // For an account that is connected. `bytes_per_second` is this rack's cap. It throws as
  // GrantAccount::ask() does, and then closes the connection.
  Task<proto::Grant> take(const proto::AskGrant& request, double bytes_per_second);

 private:
  Task<proto::Grant> ask(proto::AskGrant request);
  void ask_ahead(double bytes_per_second);
  void give_back_expired(double bytes_per_second);

  const std::shared_ptr<GrantAccount> account_;
  GrantStock stock_;
  size_t asked_ahead_ = 0;     // and not yet granted
  uint32_t idle_percent_ = 0;  // of that uplink, by the last answer
};

}  // namespace gangway::rack
