#include "sim/staging.h"

#include <spdlog/spdlog.h>

#include "control/requests/staging_api.h"
#include "ledger/rules/staging.h"
#include "sim/audit.h"
#include "sim/cluster.h"
#include "sim/fakes/store.h"

namespace gangway::sim {

void stage_if_asked(const std::string& rack, uint64_t cap) {
  if (!world().stages) return;
  const auto is_wanted = std::make_shared<bool>(true);
  for (uint64_t rounds = 1 + world().below(2); rounds > 0; --rounds) {
    spdlog::info("staging {}", rack);
    api::StageRequest request;
    request.add_places(rack);
    request.set_cap_bits_per_second(cap);
    request.set_keep_seconds(120);  // a request that is late may begin a staging after the drain
    request.set_request_id(random_id());
    const auto done = give_order([=](control::Coordinator& coordinator) -> Task<> {
      if (!*is_wanted) co_return;
      api::Drain staging = co_await control::StagingApi(coordinator).start(request, "sim");
      api::WatchDrain watch;
      watch.set_id(staging.id());
      watch.set_wait_ms(200);
      while (*is_wanted && !staging.staged().ready())
        staging = co_await control::DrainApi(coordinator).watch_drain(watch);
      if (staging.staged().staged_guests() > 0) note("a guest was staged");
    });
    const Duration patience = world().one_in(3) ? world().between(0s, 4s) : Duration(20s);
    if (!world().run_until([&] { return *done; }, patience)) {
      note("a staging was cut short");
    } else if (world().one_in(2)) {
      world().run_for(world().between(0s, 8s));
    }
  }
  *is_wanted = false;
}

std::vector<api::Drain> cancel_stagings() {
  std::vector<api::Drain> ended;
  for (const auto& [id, record] : the_store().all<proto::DrainRecord>("drains")) {
    if (!ledger::is_staging(record) || record.state() == proto::DrainRecord::FINISHED) continue;
    api::UpdateDrain request;
    request.set_id(id);
    request.set_action(api::UpdateDrain::CANCEL);
    const auto staging = std::make_shared<api::Drain>();
    const auto done = give_order([=](control::Coordinator& coordinator) -> Task<> {
      while (staging->state() != proto::DrainRecord::FINISHED)
        *staging = co_await control::DrainApi(coordinator).update_drain(request, "sim");
    });
    require(world().run_until([&] { return *done; }, 3min), "no progress: cancelling {}", id);
    if (staging->resent() > 0) note("a cancelled staging counted its resends");
    ended.push_back(*staging);
  }
  return ended;
}

}  // namespace gangway::sim
