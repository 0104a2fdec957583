#pragma once

#include <map>

#include "base/async.h"
#include "base/bytes.h"
#include "base/json.h"
#include "proto/nova_scheduler.pb.h"

namespace gangway::agent {

// Holds the coordinator's questions to Nova's scheduler until the driver has put them. Loop only.
class SchedulerQuestions {
 public:
  Task<proto::NovaSchedulerAnswer> ask(proto::AskNovaScheduler question);  // throws if none comes

  bool has_any() const { return !open_.empty(); }
  // The driver's call `question`: takes its last answer, and waits a moment for the next question.
  Task<Json> exchange(Json call);

 private:
  struct Open {
    proto::AskNovaScheduler question;
    std::optional<Json> answer;  // a boolean, or why the scheduler has not said
  };

  std::map<uint64_t, Open> open_;         // by id
  uint64_t last_id_ = random_id() >> 16;  // an answer may be meant for an earlier daemon
  CondVar changed_;
};

}  // namespace gangway::agent
