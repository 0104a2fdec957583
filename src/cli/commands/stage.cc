// `gangway stage`.
#include "cli/drain_run.h"
#include "cli/drain_text.h"
#include "cli/staging_text.h"
#include "cli/watch.h"

namespace gangway::cli {
namespace {

struct Options : DrainOptions {
  PlaceOptions places;
  std::optional<std::string> keep;
};

api::StageRequest stage_request_for(const Options& options) {
  api::StageRequest request;
  options.places.fill(*request.mutable_places(), *request.mutable_to());
  if (options.cap) request.set_cap_bits_per_second(parse_bit_rate(*options.cap));
  if (options.cpu) request.set_cpu_cores(finite_cores(*options.cpu));
  if (options.keep) request.set_keep_seconds(to_seconds(parse_duration(*options.keep)));
  request.set_reason(options.reason);
  request.set_request_id(random_id());
  return request;
}

void stage(Invocation& invocation, const Options& options) {
  const api::StageRequest request = stage_request_for(options);
  Client& client = invocation.client();
  if (options.dry_run) {
    const auto plan = client.call<api::Plan>("POST /v1/staging-plans", request, kPlanning);
    invocation.show(to_json(plan), describe_plan(plan));
    invocation.status = status_of(plan);
    return;
  }
  auto staging = client.call<api::Drain>("POST /v1/stagings", request);
  if (options.detach) return invocation.show(to_json(staging), headline(staging));
  if (is_staging(staging)) staging = watch(client, staging, progress_for(invocation.json));
  invocation.show(to_json(staging),
                  is_staging(staging)
                      ? describe_staging(staging)
                      : fmt::format("Drain {} has begun, and uses what was staged.", staging.id()));
  const bool is_whole = is_staged(staging) && staging.staged().shortfalls().empty();
  invocation.status = is_whole ? kSuccess : kGuestsLeftBehind;
}

}  // namespace

void add_stage_command(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = command_adder(invocation, options)(
      app, "stage", "Send guests' pages ahead, so that their drain is short", stage);
  options->places.add_to(command);
  add_value(command, "--cap", "RATE", options->cap,
            "The bandwidth limit on each rack's uplink, such as 2Gbps");
  add_value(command, "--cpu", "CORES", options->cpu,
            "The cores of each host to use (default: 45% of them)");
  add_value(command, "--keep", "TIME", options->keep,
            "Erase the pages if no drain has begun after this long (default: 1d)");
  add_value(command, "--reason", "TEXT", options->reason, "Such as a ticket, for the events");
  auto* dry_run = command->add_flag("--dry-run", options->dry_run, "Only show what would be sent");
  command->add_flag("--detach", options->detach, "Return as soon as it has started")
      ->excludes(dry_run);
  command->footer(
      "It only reads the guests, and cordons nothing. The next drain of those places\n"
      "sends only what has changed. Repeat the command to bring the pages up to date.\n"
      "`gangway drains` lists, pauses, caps and cancels stagings too.\n\n"
      "Exit status: 0 staged, 1 error, 2 bad input, 3 some guests not staged in full.\n\n"
      "Example:\n"
      "  gangway stage r07 r08 --cap 2Gbps");
}

}  // namespace gangway::cli
