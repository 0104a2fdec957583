#pragma once

#include "control/nova/capacity.h"
#include "control/nova/cordons.h"
#include "control/nova/hooks.h"
#include "control/nova/migration.h"
#include "proto/doctor.pb.h"

namespace gangway::control {

// The coordinator's dealings with OpenStack, for one term. It exists only if the control host's
// configuration has a [nova]. proto/nova.proto shows one migration. Loop only.
class Nova {
 public:
  Nova(ClusterView& cluster, nova::CloudSettings settings)
      : cluster_(cluster), cloud_(std::move(settings)) {}

  void step(const Changes& changes);
  Task<std::vector<proto::Finding>> examine();                          // for `gangway doctor`
  Task<> find_tasks(std::vector<std::string> hosts, NovaTasks& tasks);  // adds each as it is known

  NovaMigration* migration_of(const std::string& guest) const {  // null if it has none
    return value_at(migrations_, guest).get();
  }
  const auto& migrations() const { return migrations_; }
  // Null if an earlier one of that instance has not ended. The caller runs it, and removes it.
  std::shared_ptr<NovaMigration> add_migration(const std::string& drain, const std::string& guest,
                                               const std::string& destination);
  void remove_migration(const std::string& guest);

 private:
  void take_up_records();

  ClusterView& cluster_;
  nova::Cloud cloud_;
  std::map<std::string, std::shared_ptr<NovaMigration>> migrations_;  // by guest
  SoleTask removing_;

 public:
  NovaCapacity capacity{cluster_, cloud_};
  NovaCordons cordons{cluster_, cloud_};

  // What dry runs have heard from Nova's scheduler.
  struct SchedulerAnswers {
    Semaphore asking{16};  // for all dry runs together, since the cloud needs its scheduler too
    std::map<std::pair<std::string, std::string>, Time> accepted;  // by UUID and host
    std::map<std::string, Time> failed;                            // by source
  } scheduler_answers;
};

}  // namespace gangway::control
