// Commands that put guests in chosen places: `vm move`, and the cordons with `uncordon --return`.
#include "cli/drain_run.h"
#include "cli/text.h"

namespace gangway::cli {
namespace {

struct Options : DrainOptions {
  std::vector<std::string> names;
  std::string to;
  bool brings_back = false;
  bool is_forced = false;
  std::vector<CLI::Option*> of_return;
};

void move_guests(Invocation& invocation, const Options& options) {
  api::DrainRequest request = request_for(options);
  request.mutable_guests()->Add(options.names.begin(), options.names.end());
  request.add_to(options.to);
  run_drain(invocation, request, options);
}

void set_cordon(Invocation& invocation, const Options& options, bool cordoned) {
  api::Cordon request;
  request.mutable_places()->Add(options.names.begin(), options.names.end());
  request.set_cordoned(cordoned);
  request.set_force(options.is_forced);
  request.set_reason(options.reason);
  const auto reply = invocation.client().call<api::CordonResult>("POST /v1/cordons", request);
  Json result = to_json(request);
  result.erase("force");
  if (options.reason.empty()) result.erase("reason");
  result.update(to_json(reply));
  std::string words =
      fmt::format("{} {}.", cordoned ? "Cordoned" : "Uncordoned", joined(options.names));
  if (const auto& hosts = reply.still_cordoned(); !hosts.empty()) {
    words += fmt::format("\nStill cordoned by name: {}. To uncordon: `gangway uncordon {}`.",
                         counted(hosts.size(), "host"), joined(hosts, " "));
  }
  invocation.show(result, words);
}

void cordon(Invocation& invocation, const Options& options) {
  set_cordon(invocation, options, true);
}

void uncordon(Invocation& invocation, const Options& options) {
  for (const CLI::Option* option : options.of_return) {
    if (option->count() > 0 && !options.brings_back)
      throw Error(Error::kInvalid, "{} requires --return", option->get_name());
  }
  if (!options.brings_back) return set_cordon(invocation, options, false);
  if (options.is_forced)
    throw Error(Error::kInvalid, "give --force by itself first, and then --return");
  api::DrainRequest request = request_for(options);
  request.mutable_return_to()->Add(options.names.begin(), options.names.end());
  run_drain(invocation, request, options);
}

}  // namespace

void add_move_commands(CLI::App& app, Invocation& invocation) {
  const auto options = std::make_shared<Options>();
  const auto add = command_adder(invocation, options);
  CLI::App* command =
      add(*app.get_subcommand("vm"), "move", "Move guests to a host or a rack", move_guests);
  command->add_option("NAME", options->names, "The guests")->required();
  add_value(command, "--to", "PLACE", options->to, "The host or the rack")->required();
  add_drain_options(command, *options);
  command->footer(
      "It is a drain of those guests alone, and `gangway drains` controls it. It cordons "
      "nothing.\n\n"
      "Exit status: 0 all are there, 1 error, 2 bad input, 3 some are not.");

  command = add(app, "cordon", "Place no more guests in racks or on hosts", cordon);
  command->add_option("PLACE", options->names, "Racks or hosts")->required();
  add_value(command, "--reason", "TEXT", options->reason,
            "Such as a ticket, for the lists of racks and hosts, and the events");
  command = add(app, "uncordon", "Let racks or hosts take guests again", uncordon);
  command->add_option("PLACE", options->names, "Racks or hosts")->required();
  command->add_flag("--return", options->brings_back,
                    "Bring the guests that were drained back to their hosts");
  command->add_flag("--force", options->is_forced, "Lift other administrators' cordons too");
  const size_t own_options = command->get_options().size();
  add_drain_options(command, *options);
  const std::vector<CLI::Option*> all = command->get_options();
  options->of_return.assign(all.begin() + own_options, all.end());
  command->footer(
      "With --return, the exit status is 3 if a guest that runs could not be returned.");
}

}  // namespace gangway::cli
