#include "etcd/supervisor/space.h"

#include <spdlog/spdlog.h>

#include "etcd/gateway.h"

namespace gangway::etcd {
namespace {

constexpr Duration kLookInterval = 2s;
constexpr Duration kRest = 10s;  // the records themselves may be too many
constexpr Duration kMaxWork = 10min;

Task<Json> ask(Gateway& member, std::string path, Json request = Json::object(),
               Duration timeout = Client::kTimeout) {
  co_return co_await member.call("/v3/" + path, request.dump(), now() + timeout);
}

// A member that stands still while it shrinks must not cost the majority, so they go one by one.
Task<> make_room(Gateway& member, const SupervisorSettings& settings) {
  const Json before = co_await ask(member, "maintenance/status");
  const Json compaction{{"revision", before.at("header").at("revision")}, {"physical", true}};
  // It fails if another supervisor was first.
  co_await try_await(ask(member, "kv/compaction", compaction, kMaxWork));
  const int turn = std::distance(settings.members.begin(), settings.members.find(settings.name));
  co_await sleep(turn * kLookInterval);
  const uint64_t needed = number_in(co_await ask(member, "maintenance/status"), "dbSizeInUse");
  if (std::filesystem::space(settings.data_dir).available < 2 * needed)
    throw Error(Error::kNoRoom, "{} has no room for a copy of it", settings.data_dir.string());
  co_await ask(member, "maintenance/defragment", Json::object(), kMaxWork);
  co_await sleep((static_cast<int>(settings.members.size()) - turn) * kLookInterval);
  // The member that raised an alarm may be gone. One that is still too large raises it again.
  const Json raised = co_await ask(member, "maintenance/alarm");
  for (Json alarm : raised.value("alarms", Json::array())) {
    if (alarm.value("alarm", "") != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    co_await ask(member, "maintenance/alarm", alarm);
  }
}

}  // namespace

Task<> clear_space_alarms(const SupervisorSettings& settings, net::Credentials& credentials) {
  Gateway member(credentials, settings.name, settings.members.at(settings.name));
  for (;; co_await sleep(kLookInterval)) {
    Json status;
    if (co_await try_await(ask(member, "maintenance/status"), status)) continue;
    if (status.value("errors", Json()).dump().find("NOSPACE") == std::string::npos) continue;
    spdlog::warn("the store has reached its quota, so its history is dropped to make room");
    if (const auto error = co_await try_await(make_room(member, settings)))
      spdlog::error("making room in the store: {}", error->what());
    co_await sleep(kRest);
  }
}

}  // namespace gangway::etcd
