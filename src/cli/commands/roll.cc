#include "base/names.h"
#include "cli/drain_run.h"
#include "cli/roll_run.h"
#include "cli/roll_text.h"
#include "cli/text.h"
#include "cli/window.h"

namespace gangway::cli {
namespace {

using api::Roll;

struct Options : DrainOptions {
  std::vector<std::string> racks;
  RollCommands commands;
  uint32_t at_once = 1;
  std::optional<std::string> until;
  std::string host_timeout = "30m";
  // A return leaves every guest on the host that it had. It is off because it nearly doubles the
  // moves: 24 against 15 for four racks. Turn it on if guests are placed with care. See
  // journal/roll.md.
  bool brings_back = false;
  bool reboots = true;  // nothing else shows a reboot that waits in another service
  std::optional<std::string> stage_cap;
  // This saves the disks' room, and the bytes of pages that change before their drain. It is off
  // because each drain then takes its whole time. Turn it on if your command is over in seconds.
  // See journal/staging-control.md.
  bool without_staging = false;
  std::vector<std::string> ran, rerun, no_reboot;
  std::string id;
  bool has_ended = false;
};

bool is_open(const Roll& roll) { return roll.state() <= Roll::STOPPED; }

api::RollRequest roll_request_for(const Options& options) {
  // Unset variables, as in "$PATCH $OPTIONS", leave a command that does nothing and succeeds.
  for (const std::string& command : {options.commands.run, options.commands.check}) {
    if (!command.empty() && command.find_first_not_of(" \t\r\n") == std::string::npos)
      throw Error(Error::kInvalid, "the command after --run or --check is blank");
  }
  api::RollRequest request;
  request.mutable_racks()->Add(options.racks.begin(), options.racks.end());
  *request.mutable_drain() = request_for(options);
  request.set_at_once(options.at_once);
  if (options.until) request.set_until_seconds(to_seconds(parse_window(*options.until)));
  if (options.until) request.set_until_unix_ms(end_unix_ms(*options.until));
  request.set_host_timeout_seconds(to_seconds(parse_duration(options.host_timeout)));
  if (request.host_timeout_seconds() == 0)
    throw Error(Error::kInvalid, "--host-timeout must not be 0");
  request.set_return_guests(options.brings_back);
  request.set_await_reboot(options.reboots);
  if (options.stage_cap) request.set_stage_cap_bits_per_second(parse_bit_rate(*options.stage_cap));
  request.set_without_staging(options.without_staging);
  request.mutable_ran()->Add(options.ran.begin(), options.ran.end());
  request.mutable_rerun()->Add(options.rerun.begin(), options.rerun.end());
  request.mutable_no_reboot()->Add(options.no_reboot.begin(), options.no_reboot.end());
  request.set_runner(random_id());
  return request;
}

void show(Invocation& invocation, const Roll& roll) {
  invocation.show(to_json(roll), describe_roll(roll));
  if (roll.state() != Roll::DONE)
    invocation.status = roll.cause() == Roll::GUESTS ? kGuestsLeftBehind : kError;
}

void dry_run(Invocation& invocation, const api::RollRequest& request, const ReportFile& report) {
  const auto plan =
      invocation.client().call<api::RollPlan>("POST /v1/roll-plans", request, kPlanning);
  report.write(plan);
  invocation.show(to_json(plan), describe_plan(plan));
  invocation.status = status_of(plan.first());
  for (const api::RollPlan::Rack& rack : plan.racks()) {
    if (!rack.obstacles().empty()) invocation.status = kGuestsLeftBehind;
  }
}

void start(Invocation& invocation, Options options) {
  const api::RollRequest request = roll_request_for(options);
  const ReportFile report(options.report);
  if (options.reboots && !invocation.json) {
    invocation.show({},
                    "A rack reopens only once its hosts have rebooted. If your command reboots "
                    "none, add --reboots=false.");
  }
  if (options.dry_run) return dry_run(invocation, request, report);
  auto roll = invocation.client().call<Roll>("POST /v1/rolls", request);
  options.commands.quiet = invocation.json;
  const std::string until = options.until ? ", until " + local_time(roll.until_unix_ms()) : "";
  if (!invocation.json)
    invocation.show({}, fmt::format("Roll {}: {}{}", roll.id(), joined(options.racks), until));
  roll = run_roll(invocation.client(), roll, options.commands);
  report.write(roll);
  show(invocation, roll);
}

// The roll that was named; or else the only open one; or else, if none is open, the latest.
std::string choose(Client& client, const Options& options) {
  if (!options.id.empty()) {
    check_name("a roll", options.id);
    return options.id;
  }
  const auto list = client.call<api::RollList>("GET /v1/rolls");
  if (list.rolls().empty()) throw Error(Error::kNotFound, "there has been no roll");
  std::vector<std::string> open;
  for (const Roll& roll : list.rolls()) {
    if (is_open(roll)) open.push_back(roll.id());
  }
  if (open.size() > 1) throw Error(Error::kInvalid, "say which roll: {} are open", joined(open));
  return open.empty() ? list.rolls().rbegin()->id() : open[0];
}

void list(Invocation& invocation, const Options&) {
  const auto list = invocation.client().call<api::RollList>("GET /v1/rolls");
  invocation.show(to_json(list)["rolls"], describe_rolls(list));
}

void report(Invocation& invocation, const Options& options) {
  Client& client = invocation.client();
  show(invocation, client.call<Roll>("GET /v1/rolls/" + choose(client, options)));
}

void cancel(Invocation& invocation, const Options& options) {
  Client& client = invocation.client();
  api::CancelRoll request;
  request.set_ended(options.has_ended);
  const auto roll =
      client.call<Roll>("POST /v1/rolls/" + choose(client, options) + "/cancel", request);
  invocation.show(to_json(roll), describe_roll(roll));
}

void add_start_options(CLI::App* command, Options& options) {
  command->add_option("RACK", options.racks, "The racks, in order")->required();
  add_value(command, "--run", "COMMAND", options.commands.run,
            "Your maintenance, run once a rack is safe to switch off")
      ->required();
  add_value(command, "--check", "COMMAND", options.commands.check,
            "Your health check, run once the rack's hosts are back");
  add_value(command, "--at-once", "COUNT", options.at_once, "How many racks to take together")
      ->capture_default_str()
      ->check(CLI::Range(1, 10));
  add_value(command, "--until", "TIME", options.until,
            "Start no rack that would end later, such as 06:00 or 1h30m");
  command->add_flag("--return", options.brings_back,
                    "Bring each rack's guests back to their hosts");
  command->add_flag("--reboots", options.reboots,
                    "Count a host as back only once it has rebooted (the default). Give "
                    "--reboots=false if your command reboots no host");
  add_value(command, "--no-reboot", "PLACE", options.no_reboot,
            "Do not wait for this rack or host to reboot; you know that it will not")
      ->allow_extra_args(false);
  add_value(command, "--host-timeout", "TIME", options.host_timeout,
            "How long to wait for a rack's hosts")
      ->capture_default_str();
  add_value(command, "--ran", "RACK", options.ran,
            "To resume: skip this rack's failed or interrupted command, since its work is done");
  add_value(command, "--rerun", "RACK", options.rerun,
            "To resume: run this rack's command again; you know that it has ended, and that no "
            "reboot is queued");
  add_limit_options(command, options);
  auto* stage_cap =
      add_value(command, "--stage-cap", "RATE", options.stage_cap,
                "The cap at which the next rack is staged during your command (default: --cap)");
  command->add_flag("--no-stage", options.without_staging, "Do not stage the next rack")
      ->excludes(stage_cap);
  add_value(command, "--report", "FILE", options.report, "Write the report here, as JSON");
  command->add_flag("--dry-run", options.dry_run, "Only show what would be done");
  command->footer(
      "Each COMMAND is given to /bin/sh on this machine, with the rack in GANGWAY_RACK. The roll\n"
      "stops at the first failure. Repeat it with the same racks to go on, after Ctrl-C too.\n\n"
      "Exit status: 0 all racks done, 1 stopped or error, 2 bad input, 3 stopped for a guest.\n\n"
      "Example:\n"
      "  gangway roll r01 r02 r03 --run './patch $GANGWAY_RACK' --reboots --until 06:00");
}

}  // namespace

void add_roll_commands(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  const auto add = command_adder(invocation, options);
  add_start_options(add(app, "roll", "Drain racks in turn, and run your command on each", start),
                    *options);
  CLI::App& rolls = add_family(app, "rolls", "List, report and cancel rolls");
  add(rolls, "list", "List the rolls, oldest first", list);
  for (CLI::App* command :
       {add(rolls, "report", "Show how far a roll has come", report),
        add(rolls, "cancel", "End a roll, leaving its cordons and its open drains", cancel)}) {
    command->add_option("ROLL", options->id,
                        "The roll's id (default: the open roll, or else the latest)");
  }
  rolls.get_subcommand("cancel")->add_flag(
      "--ended", options->has_ended,
      "Release its racks; you know that its commands have ended, and that no reboot is queued");
}

}  // namespace gangway::cli
