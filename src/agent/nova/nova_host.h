#pragma once

#include "agent/domains/settler.h"
#include "agent/nova/claims.h"
#include "agent/nova/scheduler_questions.h"
#include "base/json.h"
#include "nova/settings.h"
#include "rack/member.h"

namespace gangway::agent {

// The part of an agent that exists only beside a nova-compute. It answers Gangway's driver there,
// whose calls are in docs/nova-design.md. It lives as long as the loop runs. Loop only.
class NovaHost {
 public:
  NovaHost(nova::HostSettings settings, DomainParts& parts);
  void route(rack::Member& member);
  void start();

  const nova::HostSettings& settings() const { return settings_; }
  bool has_driver() const { return !driver_.host().empty() && !is_driver_gone_; }
  NovaClaims& claims() { return claims_; }
  void examine(proto::ExaminedHost& answer) const;

  // For a move's source. The destination will get Nova's XML, to run and to define.
  Task<std::shared_ptr<NovaClaims::Use>> prepare_to_leave(const proto::MoveOrder& order,
                                                          proto::SavedDomain& saved);
  // For its destination. While the result lives, that XML may use what Nova has prepared here.
  Task<std::shared_ptr<void>> prepare_to_arrive(std::string uuid);

 private:
  struct Prepared {
    guest::DomainHost::Prepared things;
    Time at;
  };

  Task<Json> answer(Json call);
  Task<Json> answer_about_migration(std::string name, std::string uuid, Json call);
  Task<Json> poll(Json call);
  Task<Json> note_busy(Json call);
  Task<Json> note_work(std::string uuid);
  Task<Json> may_arrive(std::string uuid);
  Task<Json> may_start(std::string uuid, Json host_in_nova);
  Task<> set_driver(proto::Inventory::Nova driver);
  void set_driver_gone(bool is_gone);
  Task<> tidy_up();

  const nova::HostSettings settings_;
  DomainParts& parts_;
  NovaClaims claims_;
  SchedulerQuestions questions_;
  // Empty until a driver has called. It outlasts the driver, since Nova may still send work here.
  proto::Inventory::Nova driver_;
  bool is_driver_gone_ = false;
  Semaphore setting_driver_;
  Time heard_ = now();
  int64_t max_migrations_ = 0;                                   // of nova.conf
  std::map<std::string, Prepared> prepared_;                     // these two are by UUID
  std::map<std::string, proto::FinishNovaMigration> to_finish_;  // until the driver has been told
};

}  // namespace gangway::agent
