#include "control/requests/guest_api.h"

#include <google/protobuf/util/message_differencer.h>

#include <cmath>
#include <ranges>

#include "base/names.h"
#include "control/coordinator/reconciler.h"
#include "control/fleet/roll_call.h"
#include "control/recover/guest_state.h"
#include "control/recover/restart_host.h"
#include "control/state/request_ids.h"
#include "control/state/reserves.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/restarts.h"
#include "ledger/rules/uncommitted.h"

namespace gangway::control {
namespace {

using State = proto::GuestRecord;

constexpr Duration kGuestTimeout = 60s;
constexpr Duration kJoinWait = 10s;
constexpr size_t kGuestsPerTransaction = 30;  // each may take four keys
constexpr size_t kMaxDefinitionBytes = 16 * kKiB;
constexpr uint64_t kMaxPages = std::numeric_limits<PageNumber>::max();

void check_definition(const proto::GuestDefinition& guest) {
  check_name("a guest", guest.name());
  if (!guest.group().empty()) check_name("a group", guest.group());
  const uint64_t memory = guest.memory_bytes();
  if (memory == 0 || memory % kPageSize != 0 || memory / kPageSize > kMaxPages) {
    throw Error(Error::kInvalid,
                "the memory of {} must be a whole number of 4KiB pages, under 16TiB", guest.name());
  }
  if (!guest.has_emulated()) {
    throw Error(Error::kInvalid, "{} must be an emulated guest; a real one is defined in libvirt",
                guest.name());
  }
  if (guest.isolated() && guest.tenant().empty()) {
    throw Error(Error::kInvalid, "{} is isolated, so it must name its tenant", guest.name());
  }
  if (guest.ByteSizeLong() > kMaxDefinitionBytes) {
    throw Error(Error::kInvalid, "the definition of {} is too long", guest.name());
  }
}

// An empty request, as a script makes from an empty list, must not mean every image.
void check_prune(const api::PruneImages& request) {
  const bool is_limited = !request.guests().empty() || request.has_older_than_seconds();
  if (is_limited == request.all()) {
    throw Error(Error::kInvalid, "say which images: either all, or those of some guests or ages");
  }
  if (!std::isfinite(request.older_than_seconds()) || request.older_than_seconds() < 0)
    throw Error(Error::kInvalid, "an age cannot be negative, and must be finite");
}

std::string host_for(const ClusterView& cluster, const api::NewVm& vm) {
  const proto::GuestDefinition& guest = vm.definition();
  const Records& records = cluster.records;
  const auto suits = [&](const std::string& host) {
    return cluster.takes_guests(host) && cluster.fits(guest, host);
  };
  if (!vm.host().empty()) {
    if (records.rack_of(vm.host()).empty()) {
      throw Error(Error::kNotFound, "there is no host {} for {}", vm.host(), guest.name());
    }
    if (records.cordoned(vm.host())) {
      throw Error(Error::kConflict, "{} is cordoned, so {} cannot go there", vm.host(),
                  guest.name());
    }
    if (!cluster.racks.live(vm.host())) {
      std::string host = roomiest(cluster, records.hosts_in(records.rack_of(vm.host())), suits);
      if (host.empty())
        host = roomiest(cluster, std::views::keys(cluster.ledger.hosts.readable()), suits);
      if (!host.empty()) return host;
      throw Error(Error::kNoRoom, "{} does not answer, and no other host has room for {}",
                  vm.host(), guest.name());
    }
    if (cluster.fits(guest, vm.host())) return vm.host();
    throw Error(Error::kNoRoom, "{} has {} free, or a guest of the same group: no room for {}",
                vm.host(), format_bytes(cluster.free_memory(vm.host())), guest.name());
  }
  if (!vm.rack().empty() && records.hosts_in(vm.rack()).empty()) {
    throw Error(Error::kNotFound, "there is no rack {} for {}", vm.rack(), guest.name());
  }
  std::string host =
      vm.rack().empty()
          ? roomiest(cluster, std::views::keys(cluster.ledger.hosts.readable()), suits)
          : roomiest(cluster, records.hosts_in(vm.rack()), suits);
  if (!host.empty()) return host;
  throw Error(Error::kNoRoom, "no live, uncordoned host has room for {} ({})", guest.name(),
              format_bytes(guest.memory_bytes()));
}

// Applies `effect` to each of the guests, a batch at a time, with one event for each batch.
// `count` is told how many guests a batch changes.
Task<> change_each(
    ClusterView& cluster, const Names& guests, Event event,
    std::function<ledger::Effect(const std::string&, const proto::GuestRecord*)> effect,
    LeaderTerm::Held held = {}, std::function<void(etcd::Transaction&, size_t)> count = nullptr) {
  const std::vector<std::string> names(guests.begin(), guests.end());
  for (size_t first = 0; first < names.size(); first += kGuestsPerTransaction) {
    co_await cluster.term.change(
        [&](etcd::Transaction& transaction) {
          std::vector<std::string> changed;
          for (size_t i = first; i < std::min(first + kGuestsPerTransaction, names.size()); ++i) {
            cluster.ledger.guests.require_readable(names[i]);
            const ledger::Effect change = effect(names[i], cluster.ledger.guests.find(names[i]));
            if (change.empty()) continue;
            cluster.records.stage(transaction, names[i], cluster.ledger.guests.revision(names[i]),
                                  change);
            changed.push_back(names[i]);
          }
          event.subject =
              changed.size() == 1 ? changed[0] : fmt::format("{} guests", changed.size());
          event.text = listed(changed);
          if (count && !changed.empty()) count(transaction, changed.size());
          return event;
        },
        held);
  }
}

// Gangway is a domain's manager only while that moves.
void refuse_domains(const ClusterView& cluster, const Names& names, std::string_view advice) {
  const std::map<std::string, Trouble> troubles = find_troubles(cluster);
  for (const std::string& name : names) {
    const proto::GuestRecord* guest = cluster.records.guest(name);
    if (guest == nullptr && troubles.contains(name))
      throw Error(Error::kConflict, "{} is libvirt's, and {}", name, troubles.at(name).text);
    if (guest != nullptr && guest->definition().has_libvirt())
      throw Error(Error::kConflict, "{} is libvirt's. {} on {}", name, advice, guest->owner());
  }
}

constexpr Duration kRepeatedWithin = 10min;  // no client repeats a request for longer

// Whether a request to reboot a running guest may be the repetition of one that has taken effect.
bool was_just_rebooted(const Records& records, const std::string& guest, const std::string& actor) {
  if (records.ledger.guests.find(guest)->starting() == State::BOOTING) return true;
  for (const auto& [name, event] : records.events.readable() | std::views::reverse) {
    // What came before its creation was about another guest of this name.
    if (event.record.kind() == "create" &&
        (" " + event.record.text() + " ").find(" " + guest + " ") != std::string::npos) {
      return false;
    }
    if (event.record.subject() != guest || event.record.actor() != actor) continue;
    const Duration age = (unix_ms() - event.record.unix_ms()) * 1ms;
    const std::string& kind = event.record.kind();
    if (kind == kRebooted || kind == "reboot") return age < kRepeatedWithin;
  }
  return false;
}

// An administrator is told that a guest runs only when it really does, and not when it is merely
// allowed to.
State::State seen_state(const proto::GuestRecord& guest) {
  return guest.state() == State::RUNNING ? guest.starting() : guest.state();
}

}  // namespace

Task<api::VmList> GuestApi::create_vms(api::CreateVms request, std::string actor) {
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  co_await cluster.await_polled();
  // A host that has only just registered is about to join its rack.
  const auto is_settled = [&](const api::NewVm& vm) {
    return records_.rack_of(vm.host()).empty() ||
           (cluster.racks.live(vm.host()) && cluster.inventory.knows(vm.host())) ||
           ledger_.guests.find(vm.definition().name()) != nullptr;
  };
  co_await cluster.term.until([&] { return std::ranges::all_of(request.vms(), is_settled); },
                              kJoinWait);
  auto pass = co_await reconciler->await_turn();

  // Room is found for all before any is created; first for those that have no choice of host.
  struct Newcomer {
    const proto::GuestDefinition* definition;
    std::string host;
  };
  std::map<std::string, Newcomer> newcomers;
  auto room = std::make_shared<std::vector<ClusterView::Reservation>>();
  Names names;
  std::stable_partition(request.mutable_vms()->pointer_begin(),
                        request.mutable_vms()->pointer_end(),
                        [](const api::NewVm* vm) { return !vm->host().empty(); });
  for (const auto& vm : request.vms()) {
    const proto::GuestDefinition& guest = vm.definition();
    check_definition(guest);
    if (!names.insert(guest.name()).second) {
      throw Error(Error::kInvalid, "{} is defined twice", guest.name());
    }
    if (const auto* known = records_.guest(guest.name())) {
      if (known->state() != State::DELETING &&
          google::protobuf::util::MessageDifferencer::Equals(known->definition(), guest)) {
        continue;
      }
      throw Error(Error::kConflict, "another guest is named {}; delete it first", guest.name());
    }
    const std::string host = host_for(cluster, vm);
    newcomers[guest.name()] = {&guest, host};
    room->push_back(cluster.reserve(host, guest, ClusterView::Purpose::kStart));
  }
  co_await change_each(
      cluster, names, {.actor = actor, .kind = "create"},
      [&](const std::string& name, const proto::GuestRecord* known) {
        const Newcomer& guest = value_at(newcomers, name);
        if (known != nullptr || guest.host.empty()) return ledger::Effect();
        return ledger::create(*guest.definition, *ledger_.hosts.find(guest.host), random_id());
      },
      std::move(room));
  pass.reset();
  co_return co_await wait_for_guests(*reconciler, names);
}

Task<api::VmList> GuestApi::delete_vms(api::VmNames request, std::string actor) {
  const auto reconciler = co_await coordinator_.informed_reconciler();
  const Names names(request.names().begin(), request.names().end());
  // So that a refusal leaves the earlier batches alone too.
  for (const auto& name : names) ledger_.guests.require_readable(name);
  refuse_domains(reconciler->cluster, names, "It will leave the list if you stop it with virsh");
  co_await change_each(reconciler->cluster, names, {.actor = actor, .kind = "delete"},
                       [&](const std::string&, const proto::GuestRecord* guest) {
                         return guest && !guest->definition().has_libvirt()
                                    ? ledger::begin_delete(*guest, unix_ms())
                                    : ledger::Effect();
                       });
  co_return co_await wait_for_guests(*reconciler, names);
}

Task<api::VmList> GuestApi::reboot_vms(api::VmNames request, std::string actor) {
  const auto reconciler = co_await coordinator_.informed_reconciler();
  const Names names(request.names().begin(), request.names().end());
  refuse_domains(reconciler->cluster, names, "Use `virsh reboot` or `virsh start`");
  for (const auto& name : names) {
    const auto state = existing(records_, name).state();
    if (state == State::FAILED || state == State::STOPPED || state == State::BOOTING) continue;
    if (state == State::RUNNING && was_just_rebooted(records_, name, actor)) continue;
    throw Error(Error::kConflict, "{} is {}; only a failed guest can be rebooted, or a stopped one",
                name, state_name(state));
  }
  for (const auto& name : names) {
    const proto::GuestRecord& known = existing(records_, name);
    if (known.state() == State::RUNNING) continue;
    if (known.state() != State::FAILED) {
      co_await reconciler->recovery.insist(name, actor);
      continue;
    }
    const auto room = std::make_shared<ClusterView::Reservation>();
    co_await reconciler->cluster.term.change(
        [&](etcd::Transaction& transaction) -> std::optional<Event> {
          const proto::GuestRecord& guest = existing(records_, name);
          if (guest.state() != State::FAILED) return {};
          room->reset();
          const std::string host =
              choose_host(reconciler->cluster, guest, ledger::Start::kReboot, {});
          if (host.empty())
            throw Error(Error::kNoRoom, "no live, uncordoned host has room for {}", name);
          *room =
              reconciler->cluster.reserve(host, guest.definition(), ClusterView::Purpose::kStart);
          auto effect = ledger::recover(guest, *ledger_.hosts.find(host), random_id(),
                                        ledger::Start::kReboot, unix_ms());
          effect.guest->clear_image();  // it belongs to a life that has been given up
          records_.stage(transaction, name, ledger_.guests.revision(name), effect);
          return Event{actor, std::string(kRebooted), name, reconciler->drain_of(name),
                       fmt::format("on {}, because it had failed: {}", host, guest.last_error())};
        },
        room);
  }
  co_return co_await wait_for_guests(*reconciler, names);
}

Task<api::VmList> GuestApi::wait_for_guests(Reconciler& reconciler, Names guests) {
  auto next = guests.begin();
  const auto at_rest = [&] {
    next = std::find_if(next, guests.end(), [&](const std::string& name) {
      const auto* guest = ledger_.guests.find(name);
      return guest && seen_state(*guest) != State::RUNNING && guest->state() != State::FAILED &&
             guest->restart().failure().empty();
    });
    return next == guests.end();
  };
  co_await reconciler.cluster.term.until(at_rest, kGuestTimeout);
  co_await coordinator_.confirmed_reconciler();
  api::VmList list;
  for (const auto& name : guests) {
    if (const auto* guest = ledger_.guests.find(name))
      *list.add_vms() = describe_guest(reconciler.cluster, *guest);
  }
  co_return list;
}

api::VmList GuestApi::list_vms() { return describe_guests(coordinator_.reconciler()->cluster); }

api::ImageSource GuestApi::locate_image(const std::string& name) {
  const auto reconciler = coordinator_.reconciler();
  refuse_domains(reconciler->cluster, {name},
                 "Gangway keeps no image of a domain; use `virsh dump`");
  const proto::GuestRecord& guest = existing(records_, name);
  const proto::Image* image = ledger::committed_image(guest);
  if (image == nullptr) {
    throw Error(Error::kNotFound, "{} has no image: {}", name,
                guest.has_uncommitted() ? "its move is not committed yet"
                                        : "it has never moved, or it was pruned, or it was erased "
                                          "since the guest has a writable disk");
  }
  api::ImageSource source;
  *source.mutable_image() = *image;
  source.set_memory_bytes(image->memory_bytes());
  for (const auto& host : image->hosts()) {
    if (!reconciler->cluster.racks.live(host)) continue;
    auto& holder = *source.add_holders();
    holder.set_name(host);
    holder.set_address(ledger_.hosts.find(host)->address());
  }
  if (source.holders().empty()) {
    throw Error(Error::kConflict, "no host that has the image of {} is live ({})", name,
                listed(image->hosts()));
  }
  const ClusterView& cluster = reconciler->cluster;
  const std::string rack = rack_of_control_host(records_, cluster.network.identity().name);
  const auto is_live = [&](const std::string& host) { return cluster.racks.live(host); };
  if (std::ranges::any_of(records_.hosts_in(rack), is_live)) source.set_to_rack(rack);
  return source;
}

Task<api::Pruned> GuestApi::prune_images(api::PruneImages request, std::string actor) {
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  check_prune(request);
  Names names(request.guests().begin(), request.guests().end());
  const bool all = names.empty();
  for (const auto& name : names) existing(records_, name);
  if (all) {
    for (const auto& [name, guest] : ledger_.guests.readable()) {
      if (guest.record.has_image()) names.insert(name);
    }
  }
  ClusterView& cluster = reconciler->cluster;
  Names owners;
  for (const auto& name : names) owners.insert(records_.guest(name)->owner());
  const RollCall roll = co_await call_roll(cluster, std::move(owners));
  Names pruned;
  Names of_unknown_age;
  const auto prune = [&](const std::string& name,
                         const proto::GuestRecord* guest) -> ledger::Effect {
    if (guest == nullptr || !guest->has_image()) return {};
    if (request.older_than_seconds() > 0) {
      const int64_t made = guest->image().made_unix_ms();
      if (made == 0) of_unknown_age.insert(name);
      // The wall clock may have been corrected since, and the steady one may have lost time.
      const int64_t age =
          std::min(unix_ms() - made, ledger_.clock_ms() - guest->image().made_clock_ms());
      if (made == 0 || age / 1e3 < request.older_than_seconds()) return {};
    }
    // A guest that may be down needs its image, or the paused instance that its move has kept.
    const bool runs = guest->state() == State::RUNNING && roll.runs(*guest) &&
                      cluster.fencing.evidence(*guest).empty();
    if (all && (!runs || guest->has_uncommitted())) return {};
    if (!runs) {
      throw Error(Error::kConflict,
                  "{} is not known to run on {}, so it may need its image. To give up its memory, "
                  "use `gangway vm reboot` or `gangway vm delete`",
                  name, guest->owner());
    }
    pruned.insert(name);
    return ledger::prune_image(*guest, unix_ms());
  };
  // So that a refusal leaves the earlier batches alone too.
  for (const auto& name : names) prune(name, ledger_.guests.find(name));
  pruned.clear();
  const RequestId id(records_, request.request_id(), "prune " + listed(request.guests()));
  const auto so_far = [&] { return id.earlier() != nullptr ? id.earlier()->record.images() : 0; };
  const auto count = [&](etcd::Transaction& transaction, size_t images) {
    proto::RequestRecord result;
    result.set_images(so_far() + images);
    id.stage(transaction, result);
  };
  co_await change_each(cluster, names, {.actor = actor, .kind = "prune"}, prune, {}, count);
  api::Pruned reply;
  reply.set_images(std::max<size_t>(pruned.size(), so_far()));
  if (!of_unknown_age.empty()) reply.set_of_unknown_age(of_unknown_age.size());
  co_return reply;
}

}  // namespace gangway::control
