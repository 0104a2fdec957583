#include "support/simulated_racks.h"

#include "ledger/rules/proofs.h"
#include "proto/staging.pb.h"

namespace gangway {
namespace {

using proto::ChangeGuest;
using proto::GuestRecord;

constexpr char kAnswerKey[] = "0123456789abcdef0123456789abcdef";
constexpr size_t kMovesAtOnce = 4;
constexpr double kSamplesPerGuest = 256;
constexpr uint32_t kMaxParts = 64;  // of one of those, when a survey wants more
constexpr Duration kSlice = 10ms;   // of an uplink's time

bool has(const auto& range, const auto& value) {
  return std::find(range.begin(), range.end(), value) != range.end();
}

ChangeGuest confirm() {
  ChangeGuest request;
  request.mutable_confirm();
  return request;
}

}  // namespace

SimulatedRacks::SimulatedRacks(const ca::Authority& authority, etcd::Client& etcd,
                               Settings settings)
    : authority_(authority), ledger_(etcd), settings_(std::move(settings)) {}

// Most hosts never say anything, so each gets its certificate when it first needs one.
SimulatedRacks::Host& SimulatedRacks::awake(const std::string& name, const std::string& address) {
  Host& host = hosts_.at(name);
  if (host.ledger) return host;
  host.credentials = std::make_unique<net::Credentials>(
      authority_.issue({name, net::Identity::Role::kHost, host.rack}));
  host.network = std::make_unique<net::Network>(*host.credentials,
                                                address.empty() ? settings_.ip + ":1" : address,
                                                settings_.failure_timeout);
  host.ledger = std::make_unique<ledger::Client>(*host.network, settings_.control_addresses);
  return host;
}

proto::HostRecord SimulatedRacks::record_of(const std::string& host) const {
  proto::HostRecord record;
  record.set_name(host);
  record.set_rack(hosts_.at(host).rack);
  record.set_address("127.0.0.1:1");  // nothing listens there
  record.set_memory_bytes(racks_.at(record.rack()).host_memory);
  record.set_cores(cores);
  record.set_boot_id(hosts_.at(host).boot_id);
  record.set_has_libvirt(hosts_.at(host).libvirt.has_value());
  record.set_answer_key(kAnswerKey);
  return record;
}

Task<> SimulatedRacks::add_rack(std::string name, int hosts, uint64_t host_memory,
                                bool with_libvirt) {
  proto::LeaderRecord leader;
  leader.set_host(name + "-h01");
  leader.set_address(fmt::format("{}:{}", settings_.ip, settings_.first_port + racks_.size()));
  Rack& rack = racks_[name];
  rack.host_memory = host_memory;
  etcd::Transaction transaction;
  for (int i = 1; i <= hosts; ++i) {
    const std::string& host = rack.hosts.emplace_back(fmt::format("{}-h{:02}", name, i));
    hosts_[host].rack = name;
    if (with_libvirt) hosts_[host].libvirt = Libvirt();
    ledger_.hosts.put(transaction, host, 0, record_of(host));
  }
  net::Network& network = *awake(leader.host(), leader.address()).network;
  network.router().on<proto::SyncRack>(
      net::Allow::kControl,
      [this, &rack](auto& request, net::Call& call) -> Task<proto::RackReport> {
        co_return sync_rack(rack, request, *call.connection);
      });
  network.router().on<proto::AnnounceCall>(
      net::Allow::kControl,
      [](auto&, net::Call&) -> Task<proto::Done> { co_return proto::Done(); });
  network.router().on<proto::Survey>(
      net::Allow::kControl, [this, &rack](auto& request, net::Call&) -> Task<proto::SurveyReply> {
        co_return survey(rack, request);
      });
  network.router().on<proto::ReviewStaged>(
      net::Allow::kControl, [this](auto& request, net::Call&) -> Task<proto::StagedInRack> {
        proto::StagedInRack reply;
        for (const std::string& host : request.hosts()) {
          proto::StagedOnHost& list = *reply.add_answers();
          list.set_host(host);
          for (const proto::MoveOrder& guest : started_orders_) {
            if (!staged_on.contains({guest.guest(), host})) continue;
            proto::StagedOnHost::Guest& held = *list.add_guests();
            held.mutable_owner()->set_guest(guest.guest());
            held.mutable_owner()->set_source(guest.source());
            held.set_is_whole(true);
          }
        }
        co_return reply;
      });
  network.router().on<proto::AskLastWork>(
      net::Allow::kControl, [this](auto& request, net::Call&) -> Task<proto::LastWork> {
        proto::LastWork reply;
        for (const std::string& host : request.hosts()) {
          if (hosts_.at(host).away) continue;
          reply.add_answered(host);
          if (!request.list_running()) continue;
          const proto::HostAssignments duties = co_await awake(host).ledger->assignments();
          proto::LastWork::Running& running = *reply.add_running();
          running.set_host(host);
          if (going_down.contains(host)) running.set_going_down("it is scheduled");
          for (const auto& duty : duties.guests()) running.add_instances(duty.instance());
        }
        co_return reply;
      });
  network.router().on<proto::AskLibvirt>(
      net::Allow::kControl, [this](auto& request, net::Call&) -> Task<proto::LibvirtAnswers> {
        while (hold_needs && !request.needs().empty()) co_await sleep(kSlice);
        proto::LibvirtAnswers reply;
        for (const std::string& host : request.hosts()) co_await answer(request, host, reply);
        co_return reply;
      });
  network.router().on<proto::CountResends>(
      net::Allow::kControl, [this](auto& request, net::Call&) -> Task<proto::ResendCount> {
        sources_in_tally_ = request.sources_size();
        ++tallies_;
        proto::ResendCount reply = resends;
        for (const auto& source : request.sources()) reply.add_answered_sources(source.name());
        for (const proto::MoveOrder& order : started_orders_) {
          if (sources_confirm) reply.add_confirmed_moves(order.id());
        }
        co_return reply;
      });
  network.listen();
  ledger_.leaders.put(transaction, name, 0, leader);
  co_await ledger_.etcd.transact(std::move(transaction), 60s);
}

Task<> SimulatedRacks::add_guests(std::string rack, int per_host, uint64_t memory,
                                  std::string group) {
  etcd::Transaction transaction;
  for (const auto& host : racks_.at(rack).hosts) {
    for (int i = 1; i <= per_host; ++i) {
      proto::GuestDefinition definition;
      definition.set_name(fmt::format("{}-g{:02}", host, i));
      definition.set_memory_bytes(memory);
      definition.set_group(group);
      definition.mutable_emulated();
      ledger::Effect effect = ledger::create(definition, record_of(host), random_id());
      effect.guest->set_state(GuestRecord::RUNNING);
      ledger_.stage(transaction, definition.name(), 0, effect);
      racks_.at(rack).residents.push_back(definition.name());
      memory_[definition.name()] = memory;
      if (transaction.writes.size() == etcd::Transaction::kMaxKeys) {
        co_await ledger_.etcd.transact(std::exchange(transaction, {}), 60s);
      }
    }
  }
  co_await ledger_.etcd.transact(std::move(transaction), 60s);
}

void SimulatedRacks::confirm_terms(Duration idle, Duration busy) {
  for (auto& [name, rack] : racks_) {
    spawn("confirming a term", [this, &rack, idle, busy]() -> Task<> {
      proto::ElectLeader election;
      election.set_action(proto::ElectLeader::CONFIRM);
      for (Time last = now() - idle * (random_id() % 1000) / 1000;; co_await sleep(busy)) {
        if (rack.sync_request.gangs().empty() && now() < last + idle) continue;
        last = now();
        try {
          co_await awake(rack.hosts[0]).ledger->elect_leader(election);
        } catch (const Error& error) {
          spdlog::warn("confirming a term: {}", error.what());
        }
      }
    });
  }
}

void SimulatedRacks::set_disk(const std::string& host, uint64_t free_bytes) {
  hosts_.at(host).disk_free = free_bytes;
  ++racks_.at(hosts_.at(host).rack).health_version;
}

void SimulatedRacks::set_slow(const std::string& host) {
  hosts_.at(host).slow = true;
  ++racks_.at(hosts_.at(host).rack).health_version;
}

void SimulatedRacks::set_away(const std::string& host, bool away) {
  hosts_.at(host).away = away;
  ++racks_.at(hosts_.at(host).rack).health_version;
}

void SimulatedRacks::set_still_listed(const std::string& host, bool listed) {
  hosts_.at(host).still_listed = listed;
  ++racks_.at(hosts_.at(host).rack).health_version;
}

Task<> SimulatedRacks::reboot(std::string host) {
  hosts_.at(host).boot_id += "+";
  co_await awake(host).ledger->register_host(record_of(host));
  restart_daemon(host);
}

void SimulatedRacks::restart_daemon(const std::string& host) {
  ++hosts_.at(host).incarnation;
  set_away(host, false);
}

const Kind& SimulatedRacks::kind_of(const std::string& guest) {
  const size_t draw = std::hash<std::string>()(guest) % 10;
  return draw < 5 ? kWeb : draw < 7 ? kDatabase : draw < 9 ? kWindows : kBuilder;
}

std::vector<placement::Sample> SimulatedRacks::samples_of(const std::string& guest) {
  return draw_samples(kind_of(guest), std::hash<std::string>()(guest));
}

// A few residents stand for them all: between them they hold nearly all of their pools.
absl::flat_hash_set<placement::Sample>& SimulatedRacks::held_in(Rack& rack) {
  rack.residents.resize(std::min<size_t>(rack.residents.size(), 32));
  for (const auto& guest : std::exchange(rack.residents, {})) {
    for (const placement::Sample sample : samples_of(guest)) rack.held.insert(sample);
  }
  return rack.held;
}

proto::RackReport SimulatedRacks::sync_rack(Rack& rack, const proto::SyncRack& request,
                                            net::Connection& caller) {
  if (request.term() < rack.sync_request.term())
    throw Error(Error::kConflict, "an old coordinator");
  rack.sync_request = request;
  for (const auto& poke : request.reconcile()) {
    if (!hosts_.at(poke.host()).away) spawn("reconciling", reconcile(poke.host(), poke.guest()));
  }
  admit(rack);

  proto::RackReport report;
  report.set_term(1);
  report.set_hosts_complete(true);
  report.set_exceeds_cap(exceeds_cap);
  for (const auto& name : rack.hosts) {
    if (!std::exchange(hosts_.at(name).has_new_domains, false) && only_moves_change_domains)
      continue;
    const uint64_t digest = inventory_of(name).digest();
    rack.health_version += std::exchange(hosts_.at(name).reported_inventory, digest) != digest;
  }
  const auto told = std::exchange(caller.state<std::optional<int>>(), rack.health_version);
  report.set_hosts_unchanged(told == rack.health_version);
  for (const auto& name : rack.hosts) {
    if (report.hosts_unchanged() || (hosts_.at(name).away && !hosts_.at(name).still_listed))
      continue;
    proto::HostHealth& health = *report.add_hosts();
    health.set_name(name);
    health.set_inventory(hosts_.at(name).reported_inventory);
    health.set_incarnation(hosts_.at(name).incarnation);
    if (hosts_.at(name).slow) health.set_slow(proto::SLOW_LINK);
    health.set_disk_free_bytes(hosts_.at(name).disk_free);
  }
  for (const auto& [id, destination] : rack.running) {
    proto::MoveProgress& move = *report.add_started() = progress;
    move.set_id(id);
    move.set_is_winding_down(winding_down);
  }
  report.mutable_staged()->Swap(&rack.ended_passes);
  report.set_bytes_out(rack.bytes_out);
  report.set_bytes_in(rack.bytes_in);
  return report;
}

proto::SurveyReply SimulatedRacks::survey(Rack& rack, const proto::Survey& request) {
  proto::SurveyReply reply;
  surveys_begun_ += !request.guests().empty() && !request.continued();
  for (const auto& name : request.guests()) {
    const auto samples = samples_of(name);
    proto::GuestSurvey& guest = *reply.add_guests();
    guest.set_guest(name);
    const double each = memory_[name] / kPageSize / kSamplesPerGuest;
    for (const placement::Sample sample : samples) {
      for (uint32_t part = 0; part < each / request.one_in(); ++part)
        guest.add_samples(sample * kMaxParts + part);
    }
    guest.set_min_pause_us(to_microseconds(min_pauses[name]));
    guest.set_pause_us(guest.min_pause_us());
    guest.set_suggested_pause_us(2 * guest.min_pause_us());
    guest.set_nonzero_pages(guest.samples_size() * request.one_in());
    guest.set_compressed_share(kind_of(name).compressed_share);
    guest.set_unfinished(surveys_until_hashed > 0);
    if (guest.unfinished()) guest.clear_samples();
  }
  surveys_until_hashed -= surveys_until_hashed > 0;
  absl::flat_hash_set<placement::Sample> staged;
  for (const auto& [guest, host] : staged_on) {
    if (!request.has_staged_gang() || !has(rack.hosts, host)) continue;
    for (const placement::Sample sample : samples_of(guest)) staged.insert(sample * kMaxParts);
  }
  for (const placement::Sample sample : request.wanted()) {
    if (staged.contains(sample - sample % kMaxParts)) reply.add_staged(sample);
    if (held_in(rack).contains(sample / kMaxParts)) reply.add_held(sample);
  }
  return reply;
}

// Prefers, as a real leader does, a destination that this rack is not sending to yet.
void SimulatedRacks::admit(Rack& rack) {
  for (const bool choosy : {true, false}) {
    for (const auto& order : rack.sync_request.orders()) {
      if (rack.running.size() >= kMovesAtOnce) return;
      const auto same_way = [&](const auto& move) {
        return move.second == order.destination_rack();
      };
      if (hosts_.at(order.source()).away || hosts_.at(order.source()).slow ||
          rack.tried.contains(order.id()) ||
          (choosy && std::ranges::any_of(rack.running, same_way))) {
        continue;
      }
      rack.tried.insert(order.id());
      rack.running[order.id()] = order.destination_rack();
      spawn("moving", [this, &rack, order]() -> Task<> {
        started_orders_.push_back(order);
        Task<> work = order.stage() ? stage(rack, order) : move(rack, order);
        co_await try_await(std::move(work));
        rack.running.erase(order.id());
        admit(rack);
      });
    }
  }
}

Task<> SimulatedRacks::move(Rack& from, proto::MoveOrder order) {
  Rack& to = racks_.at(order.destination_rack());
  const auto is_ours = [&](const proto::Gang& gang) { return gang.id() == order.gang(); };
  unexpected_ += std::ranges::none_of(to.sync_request.gangs(), is_ours);
  if (hold_orders) held_orders.push_back(order);
  while (hold_orders) co_await sleep(kSlice);
  ChangeGuest request;
  proto::Inventory::Domain domain;
  std::optional<GuestRecord> record;
  if (order.uuid().empty()) {
    record = co_await change(order.source(), order.guest(), confirm());
    if (!record || record->owner() != order.source()) co_return;
  } else {
    if (!libvirt(order.source()).domains.contains(order.uuid())) co_return;
    domain = libvirt(order.source()).domains.at(order.uuid());
    (*request.mutable_open()->mutable_definition() = domain.definition()).set_name(order.guest());
    proto::SavedDomain saved;
    saved.set_persistent(true);
    request.mutable_open()->set_saved(saved.SerializeAsString());
  }
  request.mutable_open()->set_id(order.id());
  request.mutable_open()->set_instance(record ? record->instance() : random_id());
  request.mutable_open()->set_gang(order.gang());
  request.mutable_open()->set_destination(order.destination());
  request.mutable_open()->set_term(order.term());
  request.mutable_open()->set_max_pause_us(order.max_pause_us());
  if (order.has_max_slowdown()) request.mutable_open()->set_max_slowdown(order.max_slowdown());
  request.mutable_open()->set_signature(order.signature());
  record = co_await change(order.source(), order.guest(), request);
  if (!record || record->move().id() != order.id()) co_return;
  if (domain.has_definition()) {
    request.mutable_confirm()->set_move(order.id());
    request.mutable_confirm()->set_has_begun(true);
    co_await change(order.destination(), order.guest(), request);
  }

  const auto cordoned = to.sync_request.cordoned();  // at the worst, the image is synced at once
  max_moving_ = std::max(max_moving_, ++moving_);
  co_await transfer(from, to, order);
  --moving_;
  const auto abort_cause = objection ? objection(order) : std::nullopt;
  if (abort_cause || hosts_.at(order.source()).away || hosts_.at(order.destination()).away) {
    request.mutable_abort()->set_id(order.id());
    request.mutable_abort()->set_abort_cause(abort_cause.value_or(proto::MoveRecord::FAULT));
    co_await change(order.source(), order.guest(), request);
  } else if (domain.has_definition()) {
    co_await hand_over_domain(order, domain);
  } else {
    request.mutable_hand_over()->set_id(order.id());
    request.mutable_hand_over()->set_boot_id(hosts_.at(order.destination()).boot_id);
    proto::Image& image = *request.mutable_hand_over()->mutable_image();
    image.set_gang(order.gang());
    image.set_log(ledger::new_log_id(order.gang(), order.destination()));
    image.set_root(std::string(32, 'r'));
    image.set_restorable(!with_writable_disk.contains(order.guest()));
    image.add_wanted(order.destination());
    auto mirror = std::ranges::find(to.hosts, order.destination());
    do mirror = ++mirror == to.hosts.end() ? to.hosts.begin() : mirror;
    while (hosts_.at(*mirror).away || has(cordoned, *mirror));
    image.add_wanted(*mirror);
    co_await change(order.destination(), order.guest(), request);
    proto::ChangeGuest report;
    report.mutable_checked()->set_id(order.id());
    report.mutable_checked()->set_check(proto::MoveRecord::CHECKED);
    co_await change(order.source(), order.guest(), report);
    while (hold_syncs) co_await sleep(kSlice);
    report.mutable_synced()->set_id(order.id());
    report.mutable_synced()->set_boot_id(request.hand_over().boot_id());
    *report.mutable_synced()->mutable_hosts() = image.wanted();
    co_await change(order.destination(), order.guest(), report);
  }
  while (hold_stats) co_await sleep(kSlice);
  proto::ReportMoveStats stats;
  stats.set_id(order.id());
  if (domain.has_definition() && abort_cause == proto::MoveRecord::PAUSE)
    stats.mutable_stats()->set_pause_us(order.max_pause_us());
  stats.mutable_stats()->set_rounds(1);
  stats.mutable_stats()->mutable_pages()->set_zero(1);
  co_await awake(order.source()).ledger->send_stats(stats);
}

Task<> SimulatedRacks::stage(Rack& from, proto::MoveOrder order) {
  const auto& gangs = racks_.at(order.destination_rack()).sync_request.gangs();
  unexpected_ += std::ranges::count(gangs, order.gang(), &proto::Gang::id) == 0;
  const auto is_listed = [&] {
    return std::ranges::count(from.sync_request.orders(), order.id(), &proto::MoveOrder::id) > 0;
  };
  proto::StagePass pass;
  pass.set_id(order.id());
  if (!co_await try_await(
          awake(order.source()).ledger->check_staging(order.gang(), order.guest()))) {
    ++passes_;
    while (hold_passes && (is_listed() || winding_down)) co_await sleep(kSlice);
    --passes_;
    for (const std::string& rack : {hosts_.at(order.source()).rack, order.destination_rack()})
      highest_cap_of_passes[rack] = std::max(highest_cap_of_passes[rack], cap(rack));
    pass.mutable_pages()->set_wire_bytes(1);
    pass.set_outcome(is_listed() ? proto::StagePass::DONE : proto::StagePass::STOPPED);
  }
  if (auto& next = next_passes[order.guest()]; !next.empty()) {
    pass.set_outcome(next.back());
    next.pop_back();
  }
  if (pass.outcome() == proto::StagePass::DONE) {
    pass.set_staged_pages(memory_[order.guest()] / kPageSize);
    staged_on.emplace(order.guest(), order.destination());
  }
  *from.ended_passes.Add() = pass;
}

Task<> SimulatedRacks::transfer(Rack& from, Rack& to, proto::MoveOrder order) {
  double left = 0;
  for (const placement::Sample sample : samples_of(order.guest()))
    left += held_in(to).insert(sample).second;
  left *= kind_of(order.guest()).compressed_share * memory_[order.guest()] / kSamplesPerGuest;
  while (hold_moves) co_await sleep(kSlice);
  while (left > 0) {
    const double bytes =
        std::min(left, from.sync_request.cap_bits_per_second() / 8.0 * to_seconds(kSlice));
    left -= bytes;
    // An uplink may catch up on a little time, or late timers would count as idleness.
    const auto occupy = [bytes](Time& free, const Rack& rack) {
      free = std::max(free, now() - kSlice) +
             from_seconds(8 * bytes / rack.sync_request.cap_bits_per_second());
      return sleep(free - now());
    };
    co_await occupy(to.in_free, to);
    co_await occupy(from.out_free, from);
    from.bytes_out += bytes;
    to.bytes_in += bytes;
  }
}

Task<> SimulatedRacks::reconcile(std::string host, std::string guest) {
  if (hosts_.at(host).libvirt) co_await settle(host);
  if (guest.empty()) {
    const proto::HostAssignments assignments = co_await awake(host).ledger->assignments();
    for (const auto& duty : assignments.guests()) {
      if (duty.state() == GuestRecord::RUNNING && duty.image().wanted().empty()) continue;
      co_await reconcile(host, duty.definition().name());
    }
    co_return;
  }
  const auto record = co_await change(host, guest, confirm());
  if (!record || hosts_.at(host).away) co_return;  // it may have gone while it was asking
  memory_[guest] = record->definition().memory_bytes();
  ChangeGuest request;
  if (has(record->image().wanted(), host)) {
    if (never_copy.contains(host)) co_return;
    request.mutable_replica_status()->set_log(record->image().log());
    request.mutable_replica_status()->set_held(true);
    if (record->image().rack() != hosts_.at(host).rack) {
      request.mutable_replica_status()->set_pages_from_other_rack(memory_[guest] / kPageSize);
    }
    request.mutable_replica_status()->set_placement(record->image().placement());
    request.mutable_replica_status()->set_boot_id(hosts_.at(host).boot_id);
    co_await change(host, guest, request);
  }
  if (record->owner() != host || record->state() == GuestRecord::RUNNING) co_return;
  const bool deleting = record->state() == GuestRecord::DELETING;
  request.mutable_report()->set_what(deleting ? ChangeGuest::Report::DELETED
                                              : ChangeGuest::Report::STARTED);
  if (!deleting && fails_to_start && fails_to_start(host))
    request.mutable_report()->set_what(ChangeGuest::Report::FAILED);
  request.mutable_report()->set_instance(record->instance());
  request.mutable_report()->set_boot_id(hosts_.at(host).boot_id);
  co_await change(host, guest, request);
  request.mutable_report()->set_what(ChangeGuest::Report::RESUMED);
  if (!deleting) co_await change(host, guest, request);
}

Task<std::optional<GuestRecord>> SimulatedRacks::change(std::string host, std::string guest,
                                                        ChangeGuest request) {
  request.set_guest(guest);
  for (;; co_await sleep(50ms)) {
    try {
      co_return co_await awake(host).ledger->change(request);
    } catch (const Error& error) {
      if (error.kind() != Error::kUnknown) throw;
    }
  }
}

}  // namespace gangway
