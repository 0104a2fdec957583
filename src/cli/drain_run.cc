#include "cli/drain_run.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <unistd.h>

#include <cmath>

#include "cli/drain_text.h"
#include "cli/watch.h"
#include "cli/window.h"
#include "ledger/rules/outcome.h"

namespace gangway::cli {
namespace {

using proto::DrainRecord;

const std::map<std::string, proto::Gang::Dedup> kDedup = {
    {"rack", proto::Gang::RACK}, {"host", proto::Gang::HOST}, {"off", proto::Gang::OFF}};

void dry_run(Invocation& invocation, const api::DrainRequest& request, const ReportFile& report) {
  const auto plan = invocation.client().call<api::Plan>("POST /v1/plans", request, kPlanning);
  report.write(plan);
  invocation.show(to_json(plan), describe_plan(plan));
  invocation.status = status_of(plan, !request.return_to().empty() ? DrainRecord::RETURN_GUESTS
                                      : !request.guests().empty()  ? DrainRecord::MOVE_GUESTS
                                                                   : DrainRecord::EMPTY_PLACES);
}

}  // namespace

// CLI11 would take the last name after `--to` for a required PLACE, however many there are.
void PlaceOptions::add_to(CLI::App* command) {
  command_ = command->get_name();
  command->add_option("PLACE", places_, "The racks or hosts to empty; at least one");
  command
      ->add_option_function<std::vector<std::string>>(
          "--to", [this](const auto& words) { after_to_.push_back(words); },
          "The racks or hosts that may take the guests (default: any)")
      ->trigger_on_parse()
      ->type_name("PLACE...");
}

void PlaceOptions::fill(List& places, List& to) const {
  const auto add = [](List& list, const std::string& word) {
    for (const auto name : absl::StrSplit(word, ',', absl::SkipWhitespace()))
      list.Add(std::string(absl::StripAsciiWhitespace(name)));
  };
  const auto has_several = [](const auto& words) { return words.size() > 1; };
  for (const std::string& word : places_) add(places, word);
  for (const std::vector<std::string>& words : after_to_) {
    const bool ends_with_place = places_.empty() && has_several(words);
    if (ends_with_place && (words.size() > 2 || !places.empty() || words[0].ends_with(','))) {
      throw Error(Error::kInvalid,
                  "it is unclear which of the names after `--to` are to be emptied; put those "
                  "first, as in `gangway {} PLACE... --to PLACE...`",
                  command_);
    }
    for (const std::string& word : words)
      add(ends_with_place && &word == &words.back() ? places : to, word);
  }
  if (places.empty())
    throw Error(Error::kInvalid, "name the racks or hosts, as in `gangway {} PLACE...`", command_);
}

void add_limit_options(CLI::App* command, DrainOptions& options) {
  add_value(command, "--cap", "RATE", options.cap,
            "The bandwidth limit on each rack's uplink, such as 25Gbps");
  add_value(command, "--cpu", "CORES", options.cpu,
            "The cores of each host to use (default: 45% of them)");
  add_value(command, "--max-pause", "TIME", options.max_pause,
            "The longest downtime of a guest (default: 300ms)");
  add_value(
      command, "--max-slowdown", "PERCENT", options.max_slowdown,
      "The most that a guest may be throttled, over any 5 s, such as 30% (default: no limit)");
  command
      ->add_option("--verify", options.verify,
                   "full: read all of each guest's memory in its pause, even if the kernel shows "
                   "what was written")
      ->check(CLI::IsMember({"auto", "full"}))
      ->default_str("auto");
  add_value(command, "--reason", "TEXT", options.reason,
            "Such as a ticket, for the report and the events");
}

void add_drain_options(CLI::App* command, DrainOptions& options) {
  add_limit_options(command, options);
  add_value(command, "--deadline", "TIME", options.deadline,
            "Start only if it can end by then, such as 06:00 or 1h30m");
  auto* report =
      add_value(command, "--report", "FILE", options.report, "Write the report here, as JSON");
  auto* dry_run = command->add_flag("--dry-run", options.dry_run, "Only show what would be done");
  command->add_flag("--detach", options.detach, "Return as soon as the drain has started")
      ->excludes(report, dry_run);
  command->add_option("--dedup", options.dedup, "Where to look for a page before sending it")
      ->check(CLI::IsMember(kDedup))
      ->default_str("rack")
      ->group("For comparison");
  command->add_option("--compress", options.compress, "Whether to compress pages")
      ->check(CLI::IsMember({"auto", "off"}))
      ->default_str("auto")
      ->group("For comparison");
}

// JSON has no such numbers: they would be sent as null, which stands for the default.
double finite_cores(double cores) {
  if (!std::isfinite(cores)) throw Error(Error::kInvalid, "{} is not a number of cores", cores);
  return cores;
}

// A bare 1 could mean 1% or 100%, so the sign is required. 0 is the same either way.
double parse_slowdown(const std::string& text) {
  absl::string_view number = absl::StripAsciiWhitespace(text);
  const bool has_sign = absl::ConsumeSuffix(&number, "%");
  double percent = 0;
  if (absl::SimpleAtod(number, &percent) && percent >= 0 && percent <= 100 &&
      (has_sign || percent == 0))
    return std::abs(percent) / 100;
  throw Error(Error::kInvalid, "\"{}\" is not a slowdown from 0% to 100%, such as 30%", text);
}

api::DrainRequest request_for(const DrainOptions& options) {
  api::DrainRequest request;
  if (options.cap) request.set_cap_bits_per_second(parse_bit_rate(*options.cap));
  if (options.cpu) request.set_cpu_cores(finite_cores(*options.cpu));
  if (options.max_pause) {
    request.set_max_pause_us(to_microseconds(parse_duration(*options.max_pause)));
  }
  if (options.max_slowdown) request.set_max_slowdown(parse_slowdown(*options.max_slowdown));
  if (options.deadline) request.set_deadline_seconds(to_seconds(parse_window(*options.deadline)));
  if (options.deadline) request.set_deadline_unix_ms(end_unix_ms(*options.deadline));
  request.set_reason(options.reason);
  if (!options.dedup.empty()) request.set_dedup(kDedup.at(options.dedup));
  if (!options.compress.empty()) request.set_compress(options.compress == "auto");
  if (!options.verify.empty()) request.set_verify_full(options.verify == "full");
  return request;
}

ReportFile::ReportFile(const std::string& path) : path_(path) {
  if (!*this) return;
  std::error_code open_tells_why;
  const bool is_new = !exists(std::filesystem::symlink_status(path_, open_tells_why));
  file_ = File::open(path_, O_WRONLY | O_CREAT, 0644);
  if (is_new) remove(path_);  // the command may end with no report
}

void ReportFile::write(const google::protobuf::Message& report) const {
  if (!*this) return;
  const std::string text = print_json(to_json(report), 2) + "\n";
  File made;
  if (!exists(path_)) made = File::open(path_, O_WRONLY | O_CREAT, 0644);
  const File& file = made.descriptor() >= 0 ? made : file_;
  const auto status = std::filesystem::symlink_status(path_);
  const Path folder = std::filesystem::absolute(path_).parent_path();
  if (is_regular_file(status) && ::access(folder.c_str(), R_OK | W_OK) == 0)
    return replace_file(path_, text, static_cast<int>(status.permissions()));
  std::ignore = ::ftruncate(file.descriptor(), 0);  // which fails for a pipe
  file.write(as_bytes(text));
}

api::Report fetch_report(Client& client, const std::string& drain) {
  return client.call<api::Report>("GET /v1/drains/" + drain + "/report", api::Empty(),
                                  {.for_ever = true});
}

ExitStatus status_of(const api::Drain& drain) {
  return ledger::is_done(drain) ? kSuccess : kGuestsLeftBehind;
}

ExitStatus status_of(const api::Plan& plan, DrainRecord::Kind kind) {
  if (!ledger::would_be_done(kind, plan)) return kGuestsLeftBehind;
  return plan.deadline_seconds() > 0 && !plan.meets_deadline() ? kError : kSuccess;
}

void see_through(Invocation& invocation, api::Drain drain, const ReportFile& report) {
  drain = watch(invocation.client(), drain, progress_for(invocation.json));
  if (report) {
    const api::Report latest = fetch_report(invocation.client(), drain.id());
    report.write(latest);
    drain = latest.drain();
  }
  invocation.show(to_json(drain), describe_outcome(drain));
  invocation.status = status_of(drain);
}

void run_drain(Invocation& invocation, api::DrainRequest request, const DrainOptions& options) {
  const ReportFile report(options.report);
  if (options.dry_run) return dry_run(invocation, request, report);
  request.set_request_id(random_id());
  const auto drain = invocation.client().call<api::Drain>(
      "POST /v1/drains", request, options.deadline ? kPlanning : Client::Waits());
  if (options.detach) return invocation.show(to_json(drain), headline(drain));
  see_through(invocation, drain, report);
}

}  // namespace gangway::cli
