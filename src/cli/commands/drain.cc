#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include <cmath>

#include "base/names.h"
#include "cli/command.h"
#include "cli/drain_text.h"
#include "cli/watch.h"

namespace gangway::cli {
namespace {

using proto::DrainRecord;

constexpr Client::Waits kPlanning{.reply = 30s};

struct Options {
  std::vector<std::string> places;
  std::vector<std::string> to;
  std::optional<std::string> cap;
  std::optional<double> cpu;
  std::optional<std::string> max_pause;
  std::optional<std::string> deadline;
  std::string dedup = "rack";
  std::string compress = "auto";
  // "full" reads all memory in each pause, and so does not rely on the kernel's record of writes.
  // That gain was not measured. It is off because pauses grow with memory: with guests of 8 GiB the
  // median was 494 ms, not 30 (one run each), and the default limit refused 15 of the 32 guests of
  // `mixed-sizes`. Turn it on, with a longer --max-pause, if you do not trust that record on your
  // kernel. See journal/short-pause.md and journal/full-read.md.
  std::string verify = "auto";
  std::string report;
  bool dry_run = false;
  bool detach = false;
  std::string id;
  std::vector<std::string> words;  // of set-cap and set-cpu: [DRAIN] VALUE
};

const std::map<std::string, proto::Gang::Dedup> kDedup = {
    {"rack", proto::Gang::RACK}, {"host", proto::Gang::HOST}, {"off", proto::Gang::OFF}};

// JSON has no such numbers: they would be sent as null, which stands for the default.
double finite_cores(double cores) {
  if (!std::isfinite(cores)) throw Error(Error::kInvalid, "{} is not a number of cores", cores);
  return cores;
}

api::DrainRequest request_for(const Options& options) {
  api::DrainRequest request;
  request.mutable_places()->Add(options.places.begin(), options.places.end());
  request.mutable_to()->Add(options.to.begin(), options.to.end());
  if (options.cap) request.set_cap_bits_per_second(parse_bit_rate(*options.cap));
  if (options.cpu) request.set_cpu_cores(finite_cores(*options.cpu));
  if (options.max_pause) {
    request.set_max_pause_us(to_microseconds(parse_duration(*options.max_pause)));
  }
  if (options.deadline) {
    request.set_deadline_seconds(to_seconds(parse_duration(*options.deadline)));
    if (request.deadline_seconds() == 0) throw Error(Error::kInvalid, "--deadline must not be 0");
  }
  request.set_dedup(kDedup.at(options.dedup));
  request.set_compress(options.compress == "auto");
  request.set_verify_full(options.verify == "full");
  return request;
}

// Opened before anything is started, so that a bad path is found while it costs nothing. An earlier
// report stays until there is a new one.
struct ReportFile {
  Path path;
  File file;
  explicit operator bool() const { return !path.empty(); }
};
ReportFile open_report(const Options& options) {
  if (options.report.empty()) return {};
  return {options.report, File::open(options.report, O_WRONLY | O_CREAT, 0644)};
}

void write_report(const ReportFile& to, const google::protobuf::Message& report) {
  if (!to) return;
  const std::string text = print_json(to_json(report), 2) + "\n";
  const auto status = std::filesystem::symlink_status(to.path);
  const Path folder = std::filesystem::absolute(to.path).parent_path();
  if (is_regular_file(status) && ::access(folder.c_str(), R_OK | W_OK) == 0)
    return replace_file(to.path, text, static_cast<int>(status.permissions()));
  std::ignore = ::ftruncate(to.file.descriptor(), 0);  // which fails for a pipe
  to.file.write(as_bytes(text));
}

api::Report fetch_report(Client& client, const std::string& id) {
  return client.call<api::Report>("GET /v1/drains/" + id + "/report", api::Empty(),
                                  {.for_ever = true});
}

// Whoever asks how a drain has ended gets status 0 only if its places may be switched off now, and
// it has left no guest down.
void set_status(Invocation& invocation, const api::Drain& drain) {
  if (!drain.safe_to_switch_off() || drain.moves().lost() > 0)
    invocation.status = kGuestsLeftBehind;
}

void see_through(Invocation& invocation, api::Drain drain, const ReportFile& report) {
  const Progress progress = invocation.json              ? Progress::kNone
                            : isatty(STDOUT_FILENO) != 0 ? Progress::kScreen
                                                         : Progress::kLines;
  drain = watch(invocation.client(), drain, progress);
  if (report) {
    const api::Report latest = fetch_report(invocation.client(), drain.id());
    write_report(report, latest);
    drain = latest.drain();
  }
  invocation.show(to_json(drain), describe_outcome(drain));
  set_status(invocation, drain);
}

void dry_run(Invocation& invocation, const api::DrainRequest& request, const ReportFile& report) {
  const auto plan = invocation.client().call<api::Plan>("POST /v1/plans", request, kPlanning);
  write_report(report, plan);
  invocation.show(to_json(plan), describe_plan(plan));
  if (plan.deadline_seconds() > 0 && !plan.meets_deadline()) invocation.status = kError;
  if (!plan.obstacles().empty()) invocation.status = kGuestsLeftBehind;
  for (const api::PlannedMove& move : plan.moves()) {
    if (!move.refused().empty()) invocation.status = kGuestsLeftBehind;
  }
}

void start(Invocation& invocation, const Options& options) {
  api::DrainRequest request = request_for(options);
  const ReportFile report = open_report(options);
  if (options.dry_run) return dry_run(invocation, request, report);
  request.set_request_id(random_id());
  const auto drain = invocation.client().call<api::Drain>(
      "POST /v1/drains", request, options.deadline ? kPlanning : Client::Waits());
  if (options.detach) return invocation.show(to_json(drain), headline(drain));
  see_through(invocation, drain, report);
}

// The drain that was named; or else the only open one; or else, if none is open, the latest.
api::Drain choose(Client& client, const Options& options) {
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
    latest = &drain;
    if (drain.state() == DrainRecord::FINISHED) continue;
    if (open != nullptr) {
      throw Error(Error::kInvalid, "say which drain: both {} and {} are open", open->id(),
                  drain.id());
    }
    open = &drain;
  }
  if (latest == nullptr) throw Error(Error::kNotFound, "there has been no drain");
  return open != nullptr ? *open : *latest;
}

auto update_drain(api::UpdateDrain::Action action) {
  return [action](Invocation& invocation, const Options& options) {
    Client& client = invocation.client();
    api::UpdateDrain request;
    request.set_action(action);
    if (options.cap) request.set_cap_bits_per_second(parse_bit_rate(*options.cap));
    if (options.cpu) request.set_cpu_cores(finite_cores(*options.cpu));
    auto drain =
        client.call<api::Drain>("PATCH /v1/drains/" + choose(client, options).id(), request);
    if (action == api::UpdateDrain::CANCEL) {
      drain = watch(client, drain, Progress::kNone);
      return invocation.show(to_json(drain), describe_outcome(drain));
    }
    invocation.show(
        to_json(drain),
        fmt::format("Drain {} is {}, with a cap of {} and {}.", drain.id(), state_of(drain),
                    format_bit_rate(drain.cap_bits_per_second()), cpu_limit_of(drain)));
  };
}

void set_cap(Invocation& invocation, Options options) {
  options.cap = options.words.back();
  if (options.words.size() > 1) options.id = options.words.front();
  update_drain(api::UpdateDrain::SET_CAP)(invocation, options);
}

void set_cpu(Invocation& invocation, Options options) {
  if (!absl::SimpleAtod(options.words.back(), &options.cpu.emplace())) {
    throw Error(Error::kInvalid, "{} is not a number of cores", options.words.back());
  }
  if (options.words.size() > 1) options.id = options.words.front();
  update_drain(api::UpdateDrain::SET_CPU)(invocation, options);
}

void list(Invocation& invocation, const Options&) {
  const auto list = invocation.client().call<api::DrainList>("GET /v1/drains");
  invocation.show(to_json(list)["drains"], describe_drains(list));
}

void attach(Invocation& invocation, const Options& options) {
  const ReportFile report = open_report(options);
  see_through(invocation, choose(invocation.client(), options), report);
}

void report(Invocation& invocation, const Options& options) {
  const auto report = fetch_report(invocation.client(), choose(invocation.client(), options).id());
  invocation.show(to_json(report), describe_report(report));
  set_status(invocation, report.drain());
}

// CLI11 ends the list after `--to` one word early if PLACE would otherwise be empty.
void refuse_ambiguous_places(const CLI::App* command, CLI::Option* places, const CLI::Option* to) {
  places->each([=](const std::string&) {
    const std::vector<CLI::Option*>& order = command->parse_order();  // an entry for each word
    const auto first = std::ranges::find(order, places);
    if (first - order.begin() < 2 || first[-1] != to || first[-2] != to) return;
    throw Error(Error::kInvalid,
                "it is unclear which of the names after `--to` are to be emptied; put those first, "
                "as in `gangway drain PLACE... --to RACK...`");
  });
}

void add_start_options(CLI::App* command, Options* options) {
  auto* places =
      command->add_option("PLACE", options->places, "The racks or hosts to empty")->required();
  auto* to = add_value(command, "--to", "RACK", options->to,
                       "The racks that may take the guests (default: any); give it after PLACE");
  refuse_ambiguous_places(command, places, to);
  add_value(command, "--cap", "RATE", options->cap,
            "The bandwidth limit on each rack's uplink, such as 25Gbps");
  add_value(command, "--cpu", "CORES", options->cpu,
            "The cores of each host to use (default: 45% of them)");
  add_value(command, "--max-pause", "TIME", options->max_pause,
            "The longest downtime of a guest (default: 300ms)");
  add_value(command, "--deadline", "TIME", options->deadline,
            "Start only if the drain can end within this time");
  auto* report =
      add_value(command, "--report", "FILE", options->report, "Write the report here, as JSON");
  auto* dry_run = command->add_flag("--dry-run", options->dry_run, "Only show what would be done");
  command->add_flag("--detach", options->detach, "Return as soon as the drain has started")
      ->excludes(report, dry_run);
  command
      ->add_option("--verify", options->verify,
                   "full: read all of each guest's memory in its pause, even if the kernel shows "
                   "what was written")
      ->check(CLI::IsMember({"auto", "full"}))
      ->capture_default_str();
  command->add_option("--dedup", options->dedup, "Where to look for a page before sending it")
      ->check(CLI::IsMember(kDedup))
      ->capture_default_str()
      ->group("For comparison");
  command->add_option("--compress", options->compress, "Whether to compress pages")
      ->check(CLI::IsMember({"auto", "off"}))
      ->capture_default_str()
      ->group("For comparison");
  command->footer(
      "The racks and hosts stay cordoned until `gangway uncordon`. Ctrl-C leaves the\n"
      "drain running, and repeating the command attaches to it again.\n\n"
      "Exit status: 0 drained, 1 error, 2 bad input, 3 some guests left behind.\n\n"
      "Examples:\n"
      "  gangway drain r07 r08 --dry-run --deadline 20m\n"
      "  gangway drain r07 r08 --cap 25Gbps --report drain.json");
}

}  // namespace

void add_drain_commands(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  const auto add = command_adder(invocation, options);
  add_start_options(add(app, "drain", "Move every guest out of racks or hosts", start),
                    options.get());

  CLI::App& drains = add_family(app, "drains", "Watch and control drains");
  add(drains, "list", "List the drains, oldest first", list);
  const auto add_for_drain = [&](const char* name, const char* summary, auto action) {
    CLI::App* command = add(drains, name, summary, action);
    command->add_option("DRAIN", options->id,
                        "The drain's id (default: the open drain, or else the latest)");
    return command;
  };
  add_for_drain("watch", "Show a drain's progress until it ends", attach)
      ->add_option("--report", options->report, "Write the report here, as JSON")
      ->type_name("FILE");
  add_for_drain("report", "Show every move, pause, abort, resend and restart of a drain", report);
  add_for_drain("pause", "Abort the open moves, and start no more for now",
                update_drain(api::UpdateDrain::PAUSE));
  add_for_drain("resume", "Continue a paused drain", update_drain(api::UpdateDrain::RESUME));
  add_for_drain("cancel", "End a drain, leaving every guest running where it is",
                update_drain(api::UpdateDrain::CANCEL));
  add(drains, "set-cap", "Change a drain's cap", set_cap)
      ->add_option("RATE", options->words, "Such as 10Gbps; after DRAIN, if several are open")
      ->expected(1, 2)
      ->required();
  add(drains, "set-cpu", "Change how many cores of each host a drain may use", set_cpu)
      ->add_option("CORES", options->words, "Such as 1.5; after DRAIN, if several are open")
      ->expected(1, 2)
      ->required();
}

}  // namespace gangway::cli
