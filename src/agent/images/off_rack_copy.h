#pragma once

#include "dedup/dedup_session.h"
#include "proto/vault.pb.h"

namespace gangway::agent {

// Gets the frames of a replica that a drain sends here from another rack. It takes their pages as a
// move does, so only those cross that this rack lacks. See proto/replica.proto. Loop only.
class OffRackCopy {
 public:
  OffRackCopy(std::shared_ptr<dedup::DedupSession> session, proto::GuestDefinition guest,
              vault::LogKey key)
      : session_(std::move(session)), guest_(std::move(guest)), key_(std::move(key)) {}

  // A frame with the contents and the size of the holder's. Nothing if it must be copied as it is:
  // it has no pages, or something has failed.
  Task<std::optional<vault::Frame>> rebuild(net::ConnectionPtr holder, proto::GetFrame frame);

  size_t pages_pulled() const { return pages_pulled_; }

 private:
  Task<std::optional<vault::Frame>> receive(net::ConnectionPtr holder, proto::GetFrame frame);

  const std::shared_ptr<dedup::DedupSession> session_;
  const proto::GuestDefinition guest_;
  const vault::LogKey key_;
  size_t pages_pulled_ = 0;
};

}  // namespace gangway::agent
