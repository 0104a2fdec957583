#include <absl/strings/numbers.h>

#include "base/names.h"
#include "cli/drain_run.h"
#include "cli/drain_text.h"
#include "cli/staging_text.h"
#include "cli/text.h"
#include "cli/watch.h"

namespace gangway::cli {
namespace {

using proto::DrainRecord;

struct Options : DrainOptions {
  PlaceOptions places;
  // This lets shut-off domains be started while their hosts are off. It is off because hosts
  // usually come back, and nothing returns the definitions. Turn it on if hosts stay off for long.
  // See journal/shut-off-domains.md.
  bool move_definitions = false;
  std::string id;
  std::vector<std::string> words;  // of set-cap and its like: [DRAIN] VALUE
  std::vector<std::string> guests;
};

void start(Invocation& invocation, const Options& options) {
  api::DrainRequest request = request_for(options);
  options.places.fill(*request.mutable_places(), *request.mutable_to());
  request.set_move_definitions(options.move_definitions);
  run_drain(invocation, request, options);
}

// A script may switch racks off after `drains watch` or `drains report` exits with 0. So these take
// a move of chosen guests only by its id.
enum class Among { kAll, kDrainsOfPlaces };

// A command may be meant for such a drain even if that has ended, as in a script's clean-up.
bool has_had_a_drain_beside_it(const api::Drain& staging, const api::DrainList& list) {
  return std::ranges::any_of(list.drains(), [&](const api::Drain& drain) {
    return !is_staging(drain) && !drain.trial() &&
           (drain.state() != DrainRecord::FINISHED ||
            drain.started_unix_ms() + 1e3 * drain.elapsed_seconds() > staging.started_unix_ms());
  });
}

// The drain that was named; or else the only open one; or else, if none is open, the latest. An
// open staging counts only if no drain has been open since it began.
api::Drain choose(Client& client, const Options& options, Among among) {
  if (!options.id.empty()) {
    check_name("a drain", options.id);
    return client.call<api::Drain>("GET /v1/drains/" + options.id);
  }
  const auto list = client.call<api::DrainList>("GET /v1/drains");
  if (!list.unreadable().empty()) {
    throw Error(Error::kCorrupt,
                "the record of drain {} is unreadable, and it may be the latest; name the drain "
                "that you mean",
                list.unreadable(0));
  }
  const api::Drain *open = nullptr, *latest = nullptr;
  for (const api::Drain& drain : list.drains()) {
    if (drain.trial()) continue;
    if (is_staging(drain) && drain.state() == DrainRecord::FINISHED) continue;
    if (among == Among::kDrainsOfPlaces && drain.kind() != DrainRecord::EMPTY_PLACES) continue;
    if (is_staging(drain) && has_had_a_drain_beside_it(drain, list)) {
      fmt::print(stderr, "gangway: this leaves staging {} alone; name it if you mean it\n",
                 printable(drain.id()));
      continue;
    }
    latest = &drain;
    if (drain.state() == DrainRecord::FINISHED) continue;
    if (open != nullptr) {
      throw Error(Error::kInvalid, "say which drain: both {} and {} are open", open->id(),
                  drain.id());
    }
    open = &drain;
  }
  if (latest == nullptr)
    throw Error(Error::kNotFound,
                "there has been no drain of a rack or host; `gangway drains list` has the ids of "
                "any others");
  return open != nullptr ? *open : *latest;
}

auto update_drain(api::UpdateDrain::Action action) {
  return [action](Invocation& invocation, const Options& options) {
    Client& client = invocation.client();
    api::UpdateDrain request;
    request.set_action(action);
    if (options.cap) request.set_cap_bits_per_second(parse_bit_rate(*options.cap));
    if (options.cpu) request.set_cpu_cores(finite_cores(*options.cpu));
    if (options.max_pause)
      request.set_max_pause_us(to_microseconds(parse_duration(*options.max_pause)));
    auto drain = client.call<api::Drain>(
        "PATCH /v1/drains/" + choose(client, options, Among::kAll).id(), request);
    if (action == api::UpdateDrain::CANCEL) {
      drain = watch(client, drain, Progress::kNone);
      return invocation.show(to_json(drain), describe_outcome(drain));
    }
    if (is_staging(drain))
      return invocation.show(to_json(drain), headline(drain) + describe_outcome(drain));
    invocation.show(
        to_json(drain),
        fmt::format("Drain {} is {}, with a cap of {} and {}. Pauses may last {}.", drain.id(),
                    state_of(drain), format_bit_rate(drain.cap_bits_per_second()),
                    cpu_limit_of(drain), format_duration(drain.max_pause_us() * 1us)));
  };
}

void set_cap(Invocation& invocation, Options options) {
  options.cap = options.words.back();
  if (options.words.size() > 1) options.id = options.words.front();
  update_drain(api::UpdateDrain::SET_CAP)(invocation, options);
}

void set_max_pause(Invocation& invocation, Options options) {
  options.max_pause = options.words.back();
  if (options.words.size() > 1) options.id = options.words.front();
  update_drain(api::UpdateDrain::SET_MAX_PAUSE)(invocation, options);
}

void set_cpu(Invocation& invocation, Options options) {
  if (!absl::SimpleAtod(options.words.back(), &options.cpu.emplace())) {
    throw Error(Error::kInvalid, "{} is not a number of cores", options.words.back());
  }
  if (options.words.size() > 1) options.id = options.words.front();
  update_drain(api::UpdateDrain::SET_CPU)(invocation, options);
}

void move_first(Invocation& invocation, const Options& options) {
  api::VmNames request;
  request.mutable_names()->Add(options.guests.begin(), options.guests.end());
  const auto list = invocation.client().call<api::DrainList>("POST /v1/drains/move-first", request);
  std::string text;
  for (const api::Drain& drain : list.drains())
    text += fmt::format("Drain {} moves these first: {}.\n", drain.id(), joined(drain.first()));
  invocation.show(to_json(list)["drains"], text);
}

void list(Invocation& invocation, const Options&) {
  const auto list = invocation.client().call<api::DrainList>("GET /v1/drains");
  invocation.show(to_json(list)["drains"], describe_drains(list));
}

void attach(Invocation& invocation, const Options& options) {
  const ReportFile report(options.report);
  see_through(invocation, choose(invocation.client(), options, Among::kDrainsOfPlaces), report);
}

void report(Invocation& invocation, const Options& options) {
  const auto report = fetch_report(
      invocation.client(), choose(invocation.client(), options, Among::kDrainsOfPlaces).id());
  invocation.show(to_json(report), describe_report(report));
  invocation.status = status_of(report.drain());
}

void add_start_options(CLI::App* command, Options* options) {
  options->places.add_to(command);
  add_drain_options(command, *options);
  command->add_flag("--move-definitions", options->move_definitions,
                    "Also move the definitions of domains that are shut off");
  command->footer(
      "The racks and hosts get no new guests until you run `gangway uncordon`.\n"
      "Ctrl-C leaves the drain running. Repeat the command to watch it again.\n"
      "To change the limits of a running drain, use `gangway drains set-cap`,\n"
      "`set-max-pause` or `set-cpu`.\n\n"
      "Exit status: 0 safe to switch off, 1 error, 2 bad input, 3 not safe, or a guest\n"
      "was left behind, is down, or is on a host that no longer answers.\n\n"
      "Examples:\n"
      "  gangway drain r07 r08 --dry-run --deadline 20m\n"
      "  gangway drain r07 r08 --cap 25Gbps --report drain.json");
}

}  // namespace

void add_drain_commands(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  const auto add = command_adder(invocation, options);
  add_start_options(add(app, "drain", "Live-migrate every guest out of racks or hosts", start),
                    options.get());

  CLI::App& drains = add_family(app, "drains", "Watch and control drains and stagings");
  add(drains, "list", "List the drains, oldest first", list);
  const auto add_for_drain = [&](const char* name, const char* summary, auto action) {
    CLI::App* command = add(drains, name, summary, action);
    command->add_option("DRAIN", options->id,
                        "The drain's id (default: the open drain, or else the latest)");
    return command;
  };
  const std::string statuses =
      "Exit status: 0 all done, and a drain's places are safe to switch off; 1 error;\n"
      "2 bad input; 3 not done, or not safe.";
  add_for_drain("watch", "Show a drain's progress until it ends", attach)
      ->footer(statuses)
      ->add_option("--report", options->report, "Write the report here, as JSON")
      ->type_name("FILE");
  add_for_drain("report", "Show a drain's moves, pauses, throttles and savings", report)
      ->footer(statuses);
  add_for_drain("pause", "Abort the open moves, and start no more for now",
                update_drain(api::UpdateDrain::PAUSE));
  add_for_drain("resume", "Continue a paused drain", update_drain(api::UpdateDrain::RESUME));
  add_for_drain("cancel", "End a drain, leaving every guest running where it is",
                update_drain(api::UpdateDrain::CANCEL));
  CLI::App* command =
      add(drains, "move-first", "Move these guests before the others that are queued", move_first);
  command->add_option("NAME", options->guests, "Guests of an open drain, the most urgent first")
      ->required();
  command->footer(
      "They go ahead of every group's priority, and of the guests of an earlier move-first.\nMoves "
      "that are open go on.");
  add(drains, "set-cap", "Change a drain's bandwidth limit", set_cap)
      ->add_option("RATE", options->words, "Such as 10Gbps; after DRAIN, if several are open")
      ->expected(1, 2)
      ->required();
  add(drains, "set-max-pause", "Allow more downtime, from each guest's next attempt on",
      set_max_pause)
      ->add_option("TIME", options->words, "Such as 2s; after DRAIN, if several are open")
      ->expected(1, 2)
      ->required();
  add(drains, "set-cpu", "Change how many cores of each host a drain may use", set_cpu)
      ->add_option("CORES", options->words, "Such as 1.5; after DRAIN, if several are open")
      ->expected(1, 2)
      ->required();
}

}  // namespace gangway::cli
