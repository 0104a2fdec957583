// Recognises the repeat of a request by its id. A request stores its id in the transaction that
// carries it out, so it has taken effect if and only if the table `requests` has it. Loop only.
#pragma once

#include "control/state/records.h"
#include "proto/roll.pb.h"

namespace gangway::control {

class RequestId {
 public:
  // `what` is the kind of request, and all that it names. An id of 0 is never a repeat.
  RequestId(const Records& records, uint64_t id, const std::string& what);
  // For a drain, a move, a return or a staging. Only the names in `outline` count.
  RequestId(const Records& records, uint64_t id, const proto::DrainRecord& outline);
  // A client may use one runner for several rolls.
  RequestId(const Records& records, const api::RollRequest& request);

  // What an earlier request with this id has stored, or null. Throws Error::kConflict if that named
  // something else, and Error::kCorrupt if the record is unreadable.
  const ledger::Stored<proto::RequestRecord>* earlier() const;
  // The drain or staging of that request, or an empty text. Also throws if it is no longer kept.
  std::string earlier_drain() const;
  bool is_stored() const;  // whatever it named, and even if it is unreadable

  void stage(etcd::Transaction& to, proto::RequestRecord result) const;
  void stage_job(etcd::Transaction& to, const std::string& job) const;

 private:
  const Records& records_;
  const std::string name_;  // empty for an id of 0
  const uint64_t digest_;
};

std::string drain_id(uint64_t number);  // of a new drain with this `request_id`
// For the transaction that retires a drain. From then on its id alone refuses that request's
// repeats.
void erase_request_that_started(const Records& records, etcd::Transaction& to,
                                const std::string& drain);

}  // namespace gangway::control
