#include "agent/nova/nova_host.h"
#include "agent/disks/parts.h"

#include <spdlog/spdlog.h>

#include "agent/nova/driver_socket.h"
#include "agent/nova/needs.h"
#include "ledger/rules/domains.h"
#include "net/doctor_findings.h"
#include "rack/pacer.h"

namespace gangway::agent {
namespace {

namespace fs = std::filesystem;
using guest::DomainHost;
using proto::NovaClaim;

constexpr int kDriverVersion = 1;
constexpr char kDriverFile[] = "driver";
// The driver calls every second. A drain waits for a nova-compute that restarts, and so refuses
// its instances only after the second of these.
constexpr Duration kDriverIsSilent = 10s;
constexpr Duration kDriverIsGone = 2min;
constexpr int kEnoughMigrations =
    64;  // at once: more than a host's cores carry, and those prepared
constexpr Duration kLongestWait = 5s;
constexpr Duration kPreparationLasts = 6h;  // a move may be queued behind large ones

const std::map<NovaClaims::State, std::string> kStateNames = {
    {NovaClaim::NONE, "unknown"},    {NovaClaim::READY, "pending"},
    {NovaClaim::ARRIVED, "arrived"}, {NovaClaim::MOVED, "moved"},
    {NovaClaim::STAYED, "stayed"},   {NovaClaim::CANCELLED, "cancelled"}};

// The driver looks for a claim's file while this daemon is down, but cannot read it.
Path make_directories(const Path& directory) {
  for (const Path& each : {directory, directory / "claims"}) {
    if (!fs::create_directories(each)) continue;
    fs::permissions(each, static_cast<fs::perms>(0755));
    sync_directory(each / "..");
  }
  return directory / "claims";
}

template <typename Value = std::string>
Value field(const Json& call, const char* name) try {
  auto value = call.at(name).get<Value>();
  if constexpr (std::is_same_v<Value, std::string>) {
    if (value.empty()) throw Error(Error::kInvalid, "the call's \"{}\" is empty", name);
  }
  return value;
} catch (const Json::exception&) {
  throw Error(Error::kInvalid, "the call's \"{}\" is missing, or is of the wrong type", name);
}

}  // namespace

NovaHost::NovaHost(nova::HostSettings settings, DomainParts& parts)
    : settings_(std::move(settings)),
      parts_(parts),
      claims_(make_directories(settings_.directory),
              {[&parts](const std::string& uuid) { return parts.files.find(uuid) != nullptr; },
               std::bind_front(&ledger::Client::nova_keeper, &parts.ledger.unfenced())}) {
  const Path file = settings_.directory / kDriverFile;
  if (fs::exists(file) && !driver_.ParseFromString(read_file(file))) driver_.Clear();
  parts_.nova = this;
  parts_.inventory.nova = driver_;
  parts_.inventory.amend = [this](proto::GuestDefinition& guest) {
    describe_for_nova(guest, settings_, has_driver());
  };
}

void NovaHost::route(rack::Member& member) {
  net::Router& router = member.network().router();
  router.on<proto::ChangeNovaClaim>(net::Allow::kControl,
                                    [this, &member](auto& request, net::Call& call) {
                                      rack::Pacer::attach(member, *call.connection);
                                      return claims_.change(request);
                                    });
  router.on<proto::FinishNovaMigration>(
      net::Allow::kControl, [this](auto& request, net::Call&) -> Task<proto::Done> {
        if (now() > heard_ + kDriverIsSilent)
          throw Error(Error::kConflict, "its nova-compute is silent");
        to_finish_[request.uuid()] = request;
        co_return proto::Done();
      });
  router.on<proto::AskNovaScheduler>(net::Allow::kControl,
                                     [this, &member](auto& request, net::Call& call) {
                                       rack::Pacer::attach(member, *call.connection);
                                       return questions_.ask(request);
                                     });
}

void NovaHost::start() {
  serve_driver(settings_.directory / "socket", settings_.user,
               std::bind_front(&NovaHost::answer, this));
  spawn("following Nova's driver", [this]() -> Task<> {
    for (;; co_await sleep(1s)) {
      if (const auto error = co_await try_await(tidy_up()))
        spdlog::warn("tidying up after Nova's migrations: {}", error->what());
    }
  });
}

Task<> NovaHost::tidy_up() {
  std::erase_if(prepared_, [&](const auto& each) {
    return now() > each.second.at + kPreparationLasts ||
           parts_.inventory.motion_of(each.first) == DomainHost::Motion::kRuns;  // by Nova itself
  });
  if (now() > heard_ + kDriverIsSilent) to_finish_.clear();
  co_await claims_.end_lapsed(now());
  if (now() > heard_ + kDriverIsGone) set_driver_gone(true);
}

void NovaHost::set_driver_gone(bool is_gone) {
  if (std::exchange(is_driver_gone_, is_gone) == is_gone) return;
  parts_.inventory.note_changed("");
  if (is_gone) spdlog::warn("Nova's driver has gone, so its instances cannot be moved");
}

// The next daemon must not refuse the instances in the second before it hears the driver.
Task<> NovaHost::set_driver(proto::Inventory::Nova driver) {
  const Semaphore::Permit lock = co_await setting_driver_.acquire();
  const std::string content = driver.SerializeAsString();
  if (content == driver_.SerializeAsString()) co_return;
  parts_.inventory.nova = driver_ = std::move(driver);
  parts_.inventory.note_changed("");
  spdlog::info("Nova knows this host as {}", driver_.host());
  co_await blocking().run([&] { replace_file(settings_.directory / kDriverFile, content); });
}

void NovaHost::examine(proto::ExaminedHost& answer) const {
  if (!has_driver() || now() > heard_ + kDriverIsSilent) {
    *answer.add_findings() = net::problem(
        "nova", "no nova-compute with Gangway's driver calls gangwayd",
        "Set compute_driver = gangway.Driver in nova.conf, and start nova-compute as nova.user.");
  } else if (max_migrations_ != 0 && max_migrations_ < kEnoughMigrations) {
    *answer.add_findings() = net::warning(
        "nova", fmt::format("nova-compute allows only {} of its moves at once", max_migrations_),
        "Set max_concurrent_live_migrations = 100 in nova.conf, and restart nova-compute.");
  }
}

// ---- Moves

Task<std::shared_ptr<NovaClaims::Use>> NovaHost::prepare_to_leave(const proto::MoveOrder& order,
                                                                  proto::SavedDomain& saved) {
  // Nobody would activate its ports.
  if (now() > heard_ + kDriverIsSilent) throw Error(Error::kConflict, "nova-compute is silent");
  auto use = co_await claims_.take(order.uuid(), order.destination());
  const auto instance = parts_.guests.domain(order.uuid());
  const auto error = co_await try_await(parts_.libvirt.run([&](DomainHost& host) {
    instance->vmm().departure().replace_xml(
        use->source_xml, host.check_destination_xml(order.uuid(), use->destination_xml, saved));
  }));
  if (!error) co_return use;
  use->fault = Error(Error::kFailed, "checking Nova's XML for its destination: {}", error->what());
  co_await claims_.note_outcome(order.uuid(), /*has_moved=*/false);
  co_return use;
}

Task<std::shared_ptr<void>> NovaHost::prepare_to_arrive(std::string uuid) {
  const auto prepared = prepared_.extract(uuid);
  if (!prepared)
    throw Error(Error::kConflict, "its destination has not heard what Nova has prepared there");
  co_return co_await parts_.libvirt.peek(
      [&](DomainHost& host) { return host.allow(uuid, prepared.mapped().things); });
}

// ---- The driver's calls

Task<Json> NovaHost::answer(Json call) {
  const std::string name = field(call, "call");
  if (name == "poll") return poll(std::move(call));
  if (name == "busy") return note_busy(std::move(call));
  if (name == "question") return questions_.exchange(std::move(call));
  const std::string uuid = field(call, "instance");
  if (!ledger::is_uuid(uuid)) throw Error(Error::kInvalid, "the call's \"instance\" is no UUID");
  if (name == "working") return note_work(uuid);
  if (name == "may_arrive") return may_arrive(uuid);
  return name == "may_start" ? may_start(uuid, call["host"])
                             : answer_about_migration(name, uuid, std::move(call));
}

Task<Json> NovaHost::answer_about_migration(std::string name, std::string uuid, Json call) {
  using Texts = std::vector<std::string>;
  const std::string migration = field(call, "migration");
  Json reply = Json::object();
  if (name == "prepared") {
    prepared_[uuid] = {
        {field<Texts>(call, "taps"), field<Texts>(call, "writes"), field<Texts>(call, "reads")},
        now()};
  } else if (name == "bind") {
    reply["claimed"] = co_await claims_.bind(uuid, migration, field(call, "destination"));
  } else if (name == "ready") {
    co_await claims_.make_ready(uuid, migration, field(call, "source_xml"),
                                field(call, "destination_xml"));
  } else if (name == "wait") {
    NovaClaims::State seen = NovaClaim::OPEN;  // which differs from every answer
    for (const auto& [state, text] : kStateNames) {
      if (call["seen"] == text) seen = state;
    }
    const auto state = co_await claims_.wait(uuid, migration, seen, now() + kLongestWait);
    reply["state"] = kStateNames.at(state);
  } else if (name == "abort") {
    co_await claims_.abort(uuid, migration);
  } else if (name == "end") {
    co_await claims_.end(uuid, migration);
  } else {
    throw Error(Error::kInvalid, "there is no call \"{:.40}\"", name);
  }
  co_return reply;
}

Task<Json> NovaHost::poll(Json call) {
  if (field<int>(call, "version") != kDriverVersion) {
    throw Error(Error::kInvalid, "gangwayd speaks version {}; install the driver of its release",
                kDriverVersion);
  }
  proto::Inventory::Nova driver;
  driver.set_host(field(call, "host"));
  driver.set_node(field(call, "node"));
  max_migrations_ = field<int64_t>(call, "max_concurrent_live_migrations");
  heard_ = now();
  set_driver_gone(false);
  co_await set_driver(std::move(driver));
  Json finish = Json::array(), deleted = Json::array();
  for (const auto& [uuid, request] : std::exchange(to_finish_, {})) {
    if (request.is_deleted()) {
      deleted.push_back(uuid);
      continue;
    }
    finish.push_back({{"instance", uuid},
                      {"migration", request.migration()},
                      {"outcome", request.has_moved() ? "moved" : "stayed"}});
  }
  co_return Json{{"finish", finish}, {"deleted", deleted}, {"has_questions", questions_.has_any()}};
}

Task<Json> NovaHost::note_busy(Json call) {
  co_await claims_.set_busy(field<std::set<std::string>>(call, "instances"));
  co_return Json::object();
}

Task<Json> NovaHost::note_work(std::string uuid) {
  parts_.disks->note_work(claims_.guest_of(uuid));
  co_return Json::object();
}

Task<Json> NovaHost::may_arrive(std::string uuid) {
  const proto::NovaKeeper keeper = co_await parts_.ledger.unfenced().nova_keeper(uuid);
  co_return Json{{"allowed", !keeper.is_caller_cordoned()}};
}

Task<Json> NovaHost::may_start(std::string uuid, Json host_in_nova) {
  const proto::NovaKeeper keeper = co_await parts_.ledger.unfenced().nova_keeper(uuid);
  std::string reason;
  if (keeper.is_moving()) {
    reason = "Gangway is moving it, and has not decided where it runs";
  } else if (!keeper.moved_to().empty() &&
             (keeper.moved_to() != parts_.ledger.self().host || host_in_nova != driver_.host())) {
    reason = fmt::format("Gangway has moved it to {}", keeper.moved_to());
  } else if (keeper.is_migrating() && host_in_nova != driver_.host()) {
    // An evacuation would take its ports while the migration still has bindings of them.
    reason = "its migration has not ended yet";
  }
  if (!reason.empty()) reason += "; if a host has lost power, run `gangway host confirm-off`";
  co_return Json{{"allowed", reason.empty()}, {"reason", reason}};
}

}  // namespace gangway::agent
