// tools/openapi reads the routes of this file, and the comment above each, into docs/openapi.json.
#include "api/service.h"

#include <spdlog/spdlog.h>

#include "api/image.h"
#include "api/metrics.h"
#include "api/web.h"
#include "control/coordinator/reconciler.h"
#include "control/doctor/checkup.h"
#include "control/doctor/trial.h"
#include "control/fleet/saved_domains.h"
#include "control/requests/vm_queries.h"
#include "control/restore/accept_store.h"

namespace gangway::api {
namespace {

using control::ClusterApi, control::DomainApi, control::DrainApi, control::GuestApi,
    control::RollApi;

constexpr Duration kPromptRequest = 1s;  // no client gives a request up so soon

template <typename T>
Task<T> at_once(T value) {
  co_return value;
}

Task<Empty> with_reply(Task<> task) {
  co_await std::move(task);
  co_return Empty();
}

template <typename T>
Task<T> with_reply(Task<T> task) {
  return task;
}

// A handler that passes on the request's message and its caller's name.
auto pass_to(auto& api, auto method) {
  return [&api, method](auto in, const Request& request) {
    return with_reply((api.*method)(std::move(in), request.caller.name));
  };
}

// A reboot that waits in another service shows nowhere. So only the caller's explicit word lets a
// roll go on without one, although the message reads a missing field as false.
RollRequest with_default_reboots(RollRequest in, const Request& request) {
  const Json body = Json::parse(request.body, nullptr, /*allow_exceptions=*/false);
  const auto is_given = [&](const char* key) { return body.contains(key) && !body[key].is_null(); };
  if (!is_given("await_reboot") && !is_given("awaitReboot")) in.set_await_reboot(true);
  return in;
}

void require_administrator(const Request& request, std::string_view what) {
  if (request.caller.role != net::Identity::Role::kAdmin)
    throw Error(Error::kDenied, "only an administrator may read {}", what);
}

VmDefinition unpack(const proto::SavedDomain& saved) {
  VmDefinition definition;
  definition.set_xml(control::xml_of(saved));
  definition.set_saved_unix_ms(saved.saved_unix_ms());
  definition.set_saved_by(saved.author());
  return definition;
}

}  // namespace

Service::Service(control::Coordinator& coordinator, ledger::Ledger& ledger,
                 const ledger::Election& election, net::Network& network)
    : coordinator_(coordinator), ledger_(ledger), election_(election), network_(network) {
  add_drain_routes();
  add_roll_routes();
  add_place_routes();
  add_guest_routes();
  add_health_routes();
  add_monitoring(routes_, network_.credentials(), &coordinator_);
  add_web_page(routes_);
  spawn("keeping the uplinks' history", keep_history());
}

Task<> Service::keep_history() {
  for (;;) {
    co_await sleep(1s);
    if (coordinator_.leading()) history_.record(drains_.list_drains());
  }
}

Task<Response> Service::answer(const Request& request) {
  const bool needs_coordinator = request.path() == "/" || request.path().starts_with("/v1/");
  // The status is most needed when the store cannot answer.
  if (request.method == "GET" && request.path().starts_with("/v1/") &&
      request.path() != "/v1/status" && coordinator_.leading()) {
    co_await coordinator_.catch_up();
  }
  if (needs_coordinator && !coordinator_.leading()) {
    const proto::CoordinatorRecord* leader = election_.coordinator();
    if (leader == nullptr || leader->name() == network_.identity().name) {
      throw Error(Error::kUnknown, "{} knows of no coordinator: the store may have no majority",
                  network_.identity().name);
    }
    const std::string& address = leader->api_address();
    co_return Response{"application/json",
                       print_json({{"error", "the coordinator is at " + address}}) + "\n",
                       "https://" + address + request.target};
  }
  if (needs_coordinator && request.method != "GET") co_return co_await answer_change(request);
  co_return co_await routes_.answer(request);
}

// A client that gets no answer repeats its request, and goes on to others. If the first arrives
// after all, it must not undo those. So a change that may have been sent before another is refused,
// with the status that makes a client which is still waiting send it again.
Task<Response> Service::answer_change(const Request& request) {
  const Time latest = std::max(last_change_, coordinator_.reconciler()->began);
  if (request.sent_after < latest && request.sent_after + kPromptRequest < now()) {
    throw Error(Error::kUnknown, "this request may be older than another change; send it again");
  }
  // A roll asks five times a second, and its racks refuse by themselves what would undo its steps.
  if (!request.path().ends_with("/advance") && !request.path().ends_with("plans"))
    last_change_ = now();
  co_return co_await routes_.answer(request);
}

void Service::add_drain_routes() {
  // Says what a drain would do, and changes nothing.
  routes_.add<DrainRequest, Plan>("POST /v1/plans", [this](auto in, auto& request) {
    return drains_.plan_drain(in, request.caller.name);
  });
  // Starts a drain, or finds the one that is emptying the same places.
  routes_.add<DrainRequest, Drain>("POST /v1/drains", [this](auto in, const Request& request) {
    const auto check_wanted = [&request] {
      if (request.sent_after + kPromptRequest < now() && request.has_client_left())
        throw Error(Error::kUnknown, "the client has given up this request");
    };
    return drains_.start_drain_for(in, request.caller.name, {request.caller.name}, check_wanted);
  });
  // Says what a staging would send where, and changes nothing.
  routes_.add<StageRequest, Plan>("POST /v1/staging-plans",
                                  [this](auto in, auto&) { return stagings_.plan(in); });
  // Starts a staging, or brings one up to date. The routes of drains watch and control it.
  routes_.add<StageRequest, Drain>("POST /v1/stagings",
                                   pass_to(stagings_, &control::StagingApi::start));
  // Lists the drains and the stagings.
  routes_.add<Empty, DrainList>("GET /v1/drains",
                                [this](auto, auto&) { return drains_.confirmed_list(); });
  // Gives a drain's progress, as soon as it has finished or after wait_ms; a staging's as soon as
  // it is ready.
  routes_.add<WatchDrain, Drain>("GET /v1/drains/{id}",
                                 [this](auto in, auto&) { return drains_.watch_drain(in); });
  // Pauses, resumes or cancels a drain, or sets its cap or its CPU limit.
  routes_.add<UpdateDrain, Drain>("PATCH /v1/drains/{id}",
                                  pass_to(drains_, &DrainApi::update_drain));
  // Has these guests leave before all others of their open drains, in this order. Gives those
  // drains.
  routes_.add<VmNames, DrainList>("POST /v1/drains/move-first",
                                  pass_to(drains_, &DrainApi::move_first));
  // Gives a drain's report, with every attempt at a move so far.
  routes_.add<DrainId, Report>("GET /v1/drains/{id}/report", [this](auto in, auto&) {
    return drains_.confirmed_report(in.id());
  });
  // Gives the use of a drain's uplinks over time.
  routes_.add<DrainId, UplinkHistory>("GET /v1/drains/{id}/history", [this](auto in, auto&) {
    coordinator_.reconciler()->record_of(in.id());  // it throws if there is none
    return at_once(history_.of(in.id()));
  });
}

void Service::add_roll_routes() {
  // Says what a roll would do, and changes nothing.
  routes_.add<RollRequest, RollPlan>("POST /v1/roll-plans",
                                     [this](auto in, auto&) { return rolls_.plan(in); });
  // Starts a roll, or takes over the open one of the same racks. `await_reboot` is true unless the
  // body says otherwise.
  routes_.add<RollRequest, Roll>("POST /v1/rolls", [this](auto in, auto& request) {
    return pass_to(rolls_, &RollApi::start)(with_default_reboots(std::move(in), request), request);
  });
  // Lists the rolls.
  routes_.add<Empty, RollList>("GET /v1/rolls",
                               [this](auto, auto&) { return at_once(rolls_.list()); });
  // Gives a roll's progress.
  routes_.add<RollId, Roll>("GET /v1/rolls/{id}",
                            [this](auto in, auto&) { return at_once(rolls_.get(in.id())); });
  // Tells a roll how its commands have ended, takes its next steps, and says which command to run.
  routes_.add<AdvanceRoll, Roll>("POST /v1/rolls/{id}/advance", pass_to(rolls_, &RollApi::advance));
  // Ends a roll. Its cordons and its open drains stay.
  routes_.add<CancelRoll, Roll>("POST /v1/rolls/{id}/cancel", pass_to(rolls_, &RollApi::cancel));
}

void Service::add_place_routes() {
  // Cordons or uncordons racks and hosts.
  routes_.add<Cordon, CordonResult>("POST /v1/cordons", pass_to(cluster_, &ClusterApi::cordon));
  // Gives a rack a cap of its own, or takes it away.
  routes_.add<SetRackCap, Empty>("PUT /v1/racks/{rack}/cap",
                                 pass_to(cluster_, &ClusterApi::set_rack_cap));
  // Confirms that a host has no power. Its emulated guests are started elsewhere, and domains that
  // were arriving there return to their sources, shut off.
  routes_.add<ConfirmOff, Empty>("POST /v1/hosts/{host}/off",
                                 pass_to(cluster_, &ClusterApi::confirm_off));
  // Forgets a host that has left for good. One that is unknown is no error.
  routes_.add<ForgetHost, Empty>("POST /v1/hosts/{host}/forget",
                                 pass_to(cluster_, &ClusterApi::forget_host));
  // Lists the groups' rules.
  routes_.add<Empty, GroupList>("GET /v1/groups",
                                [this](auto, auto&) { return at_once(cluster_.list_groups()); });
  // Changes those of a group's rules that the request has, and gives all of them.
  routes_.add<UpdateGroup, proto::GroupRecord>("PATCH /v1/groups/{name}",
                                               pass_to(cluster_, &ClusterApi::update_group));
  // Replaces all of a group's rules.
  routes_.add<proto::GroupRecord, Empty>("PUT /v1/groups/{name}",
                                         pass_to(cluster_, &ClusterApi::set_group));
  // Removes a group's rules.
  routes_.add<Named, Empty>("DELETE /v1/groups/{name}", [this](auto in, auto& request) {
    return with_reply(cluster_.delete_group(in.name(), request.caller.name));
  });
}

void Service::add_guest_routes() {
  // Lists the guests that match the filters.
  routes_.add<ListVms, AllVms>("GET /v1/vms", [this](auto in, auto&) -> Task<AllVms> {
    const auto reconciler = co_await coordinator_.informed_reconciler();
    co_return control::list_matching(reconciler->cluster, in);
  });
  // Describes one guest, with its latest moves.
  routes_.add<Named, VmDetails>("GET /v1/vms/{name}", [this](auto in, auto&) -> Task<VmDetails> {
    const auto reconciler = co_await coordinator_.informed_reconciler();
    co_return control::details_of(reconciler->cluster, in.name());
  });
  // Creates guests, and waits up to a minute for them to run.
  routes_.add<CreateVms, VmList>("POST /v1/vms", pass_to(guests_, &GuestApi::create_vms));
  // Deletes guests, and waits up to a minute for them to be gone. One that is gone already is no
  // error.
  routes_.add<VmNames, VmList>("POST /v1/vms/delete", pass_to(guests_, &GuestApi::delete_vms));
  // Starts failed guests afresh from their definitions, and stopped ones without waiting for silent
  // hosts.
  routes_.add<VmNames, VmList>("POST /v1/vms/reboot", pass_to(guests_, &GuestApi::reboot_vms));
  // Sets a libvirt domain's tenant, isolation or group, in the domain's own metadata.
  routes_.add<LabelVm, VmList>("POST /v1/vms/label", pass_to(domains_, &DomainApi::label));
  // Stops listing domains that went down with a host or in a move. It changes no domain.
  routes_.add<ForgetVms, Empty>("POST /v1/vms/forget", pass_to(domains_, &DomainApi::forget));
  // Gives the definition that a domain's last move saved. For administrators only.
  routes_.add<Named, VmDefinition>(
      "GET /v1/vms/{name}/definition", [this](auto in, auto& request) -> Task<VmDefinition> {
        require_administrator(request, "a domain's definition");  // it may have passwords
        co_return unpack(co_await domains_.saved(in.name()));
      });
  // Says which host keeps a domain whose move cannot end by itself, and makes it startable there.
  routes_.add<SettleVm, SettledVm>("POST /v1/vms/{name}/settle",
                                   pass_to(domains_, &DomainApi::settle));
  // Does that for each move that the store does not know, if only one host can be meant.
  routes_.add<SettleAllVms, SettledVms>("POST /v1/vms/settle",
                                        pass_to(domains_, &DomainApi::settle_all));
  // Settles a domain on its source, and resumes the copy that is paused there. The caller knows
  // that the guest has run nowhere else since, which a store that has lost the move cannot tell.
  routes_.add<SettleVm, SettledVm>("POST /v1/vms/{name}/settle-and-resume",
                                   pass_to(domains_, &DomainApi::resume));
  // Settles a domain, and ends the copy that is paused at its source, even if that is the only one.
  routes_.add<SettleVm, SettledVm>("POST /v1/vms/{name}/settle-and-discard",
                                   pass_to(domains_, &DomainApi::discard));
  // Gives the memory of a guest's committed image, raw. For administrators only.
  routes_.add("GET /v1/vms/{name}/image", [this](const Request& request) {
    require_administrator(request, "a guest's memory");
    const std::string guest = Path(request.path()).parent_path().filename();
    ImageSource source = guests_.locate_image(guest);
    spdlog::info("{} exports the image of guest={}", request.caller.name, guest);
    return stream_image(network_, std::move(source));
  });
  // Forgets committed images, so that the vaults can reclaim their space.
  routes_.add<PruneImages, Pruned>("POST /v1/images/prune",
                                   pass_to(guests_, &GuestApi::prune_images));
}

void Service::add_health_routes() {
  // Answers 200 if this control host can reach a majority of the store, or else 503.
  routes_.add("GET /readyz", [this](const Request&) -> Task<Response> {
    co_await ledger_.cache.catch_up();
    co_return Response{"text/plain", "ok\n"};
  });
  // Gives the health of the store, the racks, the hosts and the images.
  routes_.add<StatusRequest, Status>("GET /v1/status", [this](auto in, auto&) {
    return in.confirmed() ? cluster_.confirmed_status() : cluster_.status();
  });
  // Examines every host for what a drain needs, and changes nothing. It may take minutes.
  routes_.add<CheckupRequest, Checkup>(
      "POST /v1/checkups", [this](auto in, auto&) { return control::check_up(coordinator_, in); });
  // Moves a test domain between two hosts and back, and removes it. It may take minutes.
  routes_.add<TrialRequest, Trial>("POST /v1/trials", [this](auto in, auto& request) {
    return control::run_trial(coordinator_, in, request.caller.name);
  });
  // Tells the hosts that dispute the store to follow it, although it lacks what they have seen.
  routes_.add<AcceptStore, AcceptedStore>("POST /v1/store/accept", [this](auto in, auto& request) {
    return control::accept_store(coordinator_, in, request.caller.name);
  });
  // Says who did what.
  routes_.add<ListEvents, EventList>(
      "GET /v1/events", [this](auto in, auto&) { return cluster_.list_settled_events(in); });
}

}  // namespace gangway::api
