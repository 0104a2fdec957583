#include "base/names.h"
#include "cli/command.h"
#include "cli/text.h"
#include "ledger/rules/guests.h"

namespace gangway::cli {
namespace {

constexpr size_t kMaxNamesShown = 8;

struct Options {
  uint32_t limit = 50;
  std::string drain;
  std::string store_id;
  bool no_hosts_missing = false;
};

// " (unreachable: a, b)", or nothing if there are no names.
std::string aside(std::string_view what, const std::vector<std::string>& names) {
  return names.empty() ? "" : fmt::format(" ({}: {})", what, first_few(names, kMaxNamesShown));
}

template <typename Items, typename Test>
std::vector<std::string> names_where(const Items& items, Test test) {
  std::vector<std::string> names;
  for (const auto& item : items) {
    if (std::invoke(test, item)) names.push_back(item.name());
  }
  return names;
}

// "3 of 4 live (unreachable: d)"
template <typename Items, typename Test>
std::string census(const Items& items, std::string_view good, std::string_view bad, Test is_good) {
  const auto others = names_where(items, std::not_fn(is_good));
  return fmt::format("{} of {} {}{}", items.size() - others.size(), items.size(), good,
                     aside(bad, others));
}

std::string describe_guests(const api::Status& status) {
  std::vector<std::string> counts;
  for (const auto& [state, count] : std::map(status.guests().begin(), status.guests().end())) {
    if (count > 0) counts.push_back(fmt::format("{} {}", count, state));
  }
  return counts.empty() ? "none" : joined(counts);
}

void add_disputes(Columns& columns, const api::Status& status) {
  if (status.disputes().empty()) return;
  if (status.disputes(0).host() == status.coordinator()) {
    columns.add({"WRONG STORE",
                 fmt::format("store {} is from a backup, and decides nothing", status.store_id())});
    columns.add({"", "bring the right store back, or see `gangway store accept --help`"});
    return;
  }
  std::map<std::string, std::vector<std::string>> hosts;  // by the store that they know
  for (const auto& dispute : status.disputes()) hosts[dispute.store_id()].push_back(dispute.host());
  for (const auto& [known, names] : hosts) {
    const std::string fault = known == status.store_id() ? "older than what some hosts have seen"
                                                         : "not the one that some hosts know";
    columns.add({"WRONG STORE",
                 fmt::format("store {} is {}{}", status.store_id(), fault, aside("hosts", names))});
  }
  columns.add({"", "they start, end and delete nothing, and what follows may be false"});
  columns.add({"", "bring the right store back, or see `gangway store accept --help`"});
}

void accept_store(Invocation& invocation, const Options& options) {
  api::AcceptStore request;
  request.set_store_id(options.store_id);
  request.set_no_hosts_missing(options.no_hosts_missing);
  const auto reply = invocation.client().call<api::AcceptedStore>("POST /v1/store/accept", request);
  invocation.show(to_json(reply),
                  fmt::format("Told {} to follow store {}.", counted(reply.hosts_size(), "host"),
                              options.store_id));
}

void status(Invocation& invocation, const Options&) {
  const auto status = invocation.client().call<api::Status>("GET /v1/status");
  const auto cordoned_racks = names_where(status.racks(), &api::RackStatus::cordoned);
  const auto cordoned_hosts = names_where(status.hosts(), [&](const api::HostStatus& host) {
    return host.cordoned() && std::ranges::count(cordoned_racks, host.rack()) == 0;
  });
  const auto mismatched = names_where(status.hosts(), &api::HostStatus::version_mismatch);
  const auto learners = names_where(status.store(), &api::StoreMember::learner);
  const api::ImageHealth& images = status.images();

  Columns columns;
  const auto leaders = names_where(status.store(), &api::StoreMember::leader);
  add_disputes(columns, status);
  if (status.awaits_former_hosts()) {
    columns.add({"OTHER HOSTS", "the store that was lost had other hosts, so no place is safe"});
    columns.add({"", "start every host's daemon, or see `gangway store accept --help`"});
  }
  if (const proto::BrokenPromise& broken = status.broken_promise(); status.has_broken_promise()) {
    columns.add(
        {"BROKEN PROMISE",
         fmt::format("{} left {} at {} without the changes to {}", broken.guest(), broken.source(),
                     local_time(broken.unix_ms()), counted(broken.pages(), "page"))});
    columns.add({"", "every pause now reads all memory; see docs/operations.md"});
  }
  for (const std::string& guest : status.doubled_guests())
    columns.add({"RUNS TWICE", guest + "; `gangway vm list` says where"});
  for (const std::string& guest : status.unsettled_guests())
    columns.add({"UNSETTLED", guest + "; `gangway vm list` says what to do"});
  for (const std::string& key : status.unreadable_records()) {
    columns.add({"UNREADABLE", key + " in the store; see docs/store.md"});
  }
  for (const std::string& name : names_where(status.store(), &api::StoreMember::must_be_removed)) {
    columns.add({"NOT REMOVED", name + " is revoked or unlisted; remove it as in docs/store.md"});
    invocation.status = kError;
  }
  for (const std::string& text : status.differing_settings()) columns.add({"SETTINGS", text});
  columns.add({"Coordinator", status.coordinator()});
  if (status.unconfirmed()) {
    columns.add({"", "the store has not confirmed that, so what follows may be out of date"});
  }
  columns.add({"Store", census(status.store(), "healthy", "not", &api::StoreMember::healthy) +
                            aside("catching up", learners) + aside("leader", leaders)});
  for (const api::StoreMember& member : status.store()) {
    if (!member.last_error().empty()) columns.add({"", member.name() + ": " + member.last_error()});
  }
  columns.add({"Racks", census(status.racks(), "live", "silent", &api::RackStatus::reachable) +
                            aside("cordoned", cordoned_racks)});
  columns.add({"Hosts", census(status.hosts(), "live", "silent", &api::HostStatus::live) +
                            aside("cordoned", cordoned_hosts) +
                            aside("version mismatch", mismatched)});
  const auto with_losses = names_where(status.hosts(), &api::HostStatus::guests_down);
  columns.add({"Guests", describe_guests(status) + aside("down on", with_losses)});
  for (const api::HostStatus& host : status.hosts()) {
    if (host.unmanaged_guests().empty()) continue;
    const bool is_full = host.unmanaged_guests_size() >= ledger::kMaxUnmanagedNames;
    columns.add({"", fmt::format("UNMANAGED on {}: {}{}; see its log", host.name(),
                                 fmt::join(host.unmanaged_guests(), ", "),
                                 is_full ? ", and perhaps more" : "")});
  }
  if (images.images() > 0) {
    columns.add(
        {"Images", fmt::format("{} saved, {} under-replicated, {} unreachable", images.images(),
                               images.under_replicated(), images.unreachable())});
  }
  if (images.off_rack() > 0) {
    columns.add({"", fmt::format("{} with an off-rack replica", images.off_rack())});
  }
  columns.add(
      {"Drains", status.open_drains().empty() ? "none open" : joined(status.open_drains())});
  if (!status.open_stagings().empty()) columns.add({"Stagings", joined(status.open_stagings())});
  invocation.show(to_json(status), columns.text());
}

void events(Invocation& invocation, const Options& options) {
  if (!options.drain.empty()) check_name("a drain", options.drain);
  const auto list = invocation.client().call<api::EventList>(
      fmt::format("GET /v1/events?limit={}&drain={}", options.limit, options.drain));
  Columns columns({"WHEN", "WHO", "WHAT", "SUBJECT", "DETAIL"});
  for (const proto::EventRecord& event : list.events()) {
    const std::string_view start = clipped(event.subject(), 40);
    const std::string subject = fmt::format("{}{}", start, start == event.subject() ? "" : "...");
    columns.add({local_time(event.unix_ms()), event.actor(), event.kind(), subject, event.text()});
  }
  invocation.show(to_json(list)["events"], columns.text());
}

}  // namespace

void add_status_commands(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  const auto add = command_adder(invocation, options);
  add(app, "status", "Show the health of the store, hosts and guests", status)
      ->footer("Exit status: 0 shown, 1 error or a control host must be removed, 2 bad input.");
  CLI::App* command = add(app, "events", "Show who did what", events);
  command->add_option("--limit", options->limit, "How many of the latest events to show")
      ->capture_default_str()
      ->check(CLI::Range(1, 10'000));
  add_value(command, "--drain", "DRAIN", options->drain, "Show only this drain's events");

  CLI::App& store = add_family(app, "store", "Recover from the loss of the etcd cluster");
  command =
      add(store, "accept", "Accept an etcd that is empty or comes from a backup", accept_store);
  command->add_option("STORE", options->store_id, "Its id, from `gangway status`")->required();
  // This is an administrator's word, and no setting. Without it, a rack could never be called safe
  // again if a host that only the lost store knew stays away.
  command->add_flag_callback(
      "--no-hosts-missing", [options] { options->no_hosts_missing = true; },
      "Call places safe although the lost store had other hosts: `gangway host list` has every "
      "host that may run a guest");
  command->footer(
      "Use it only if the right store is lost for good, and read docs/store.md first. It cancels\n"
      "every open drain, roll and staging, and a domain whose move is not settled then needs\n"
      "`gangway vm settle`. Later cordons are lost.\n"
      "If only one host disputes a store that the others trust, only that host's moves are "
      "affected.");
}

}  // namespace gangway::cli
