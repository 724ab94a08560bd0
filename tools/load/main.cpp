#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "load/child.h"
#include "load/controller.h"
#include "load/network_echo.h"
#include "load/roofline.h"
#include "load/summary.h"
#include "net/socket.h"

namespace rangefs::load {
namespace {

namespace fs = std::filesystem;

struct ReportOptions {
  unsigned max_clock_skew_ms = 100;
  bool prints_json = false;
};

struct RunArguments {
  fs::path workload_path;
  std::vector<std::string> overrides;
  double scale = 1;
  std::string server_cpus;
  std::string mount_cpus;
  std::string client_cpus;
  unsigned timeout_seconds = 300;
  RunOptions options;
};

void write_file(const fs::path& path, const std::string& text) {
  if (!(std::ofstream(path) << text << std::flush)) {
    throw std::runtime_error(fmt::format("cannot write {}", path.string()));
  }
}

/// Checks the histories, prints the summary, and stores it in the first directory. Returns the
/// exit code.
int report_run(const std::vector<fs::path>& directories, const ReportOptions& options) {
  const Measurement measurement = read_measurements(directories);
  const auto check = history::check_histories(
      directories, {.max_clock_skew = std::chrono::milliseconds{options.max_clock_skew_ms}});
  if (!check) throw std::runtime_error(check.error());
  const Json summary = summarize_run(measurement, *check);
  const std::string json_text = summary.dump(2) + '\n';
  write_file(directories.front() / "summary.json", json_text);
  write_file(directories.front() / "timeline.csv", format_timeline_csv(measurement));
  if (options.prints_json) {
    fmt::print("{}", json_text);
    for (const std::string& example : check->examples) fmt::print(stderr, "{}\n", example);
  } else {
    fmt::print("{}{}{}", format_summary(summary), history::format_result(*check),
               format_headline(summary));
  }
  return summary["passed"] == true ? 0 : 1;
}

fs::path create_temporary_directory() {
  // /tmp is often in memory, where a durable write costs nothing.
  const char* parent = std::getenv("TMPDIR");
  std::string path = fmt::format("{}/rangefs-load-XXXXXX", parent != nullptr ? parent : "/var/tmp");
  if (mkdtemp(path.data()) == nullptr)
    throw std::system_error(errno, std::generic_category(), path);
  return path;
}

int run_and_report(RunArguments& arguments, const ReportOptions& report_options) {
  const Workload workload =
      read_workload(arguments.workload_path, arguments.overrides, arguments.scale);
  RunOptions& options = arguments.options;
  options.server_cpus = parse_cpu_list(arguments.server_cpus);
  options.mount_cpus = parse_cpu_list(arguments.mount_cpus);
  options.client_cpus = parse_cpu_list(arguments.client_cpus);
  options.timeout = std::chrono::seconds{arguments.timeout_seconds};
  if (options.spins_client_cpus &&
      (options.client_cpus.empty() ||
       (options.server_cpus.empty() && options.server_addresses.empty()))) {
    throw std::runtime_error("--spin needs --client-cpus, and either --server-cpus or --server");
  }
  if (options.part >= options.part_count) {
    throw std::runtime_error(
        fmt::format("--part={} must be below --parts={}", options.part, options.part_count));
  }

  const bool is_temporary = options.output_directory.empty();
  options.output_directory = fs::weakly_canonical(
      fs::absolute(is_temporary ? create_temporary_directory() : options.output_directory));
  fs::create_directories(options.output_directory);
  if (!fs::is_empty(options.output_directory)) {
    throw std::runtime_error(
        fmt::format("--output={} is not empty", options.output_directory.string()));
  }

  handle_interrupts();
  int exit_code = 2;
  try {
    write_measurement(options.output_directory, run_workload(workload, options));
    exit_code = options.part_count > 1 ? 0 : report_run({options.output_directory}, report_options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "rangefs-load: {}\n", error.what());
  }
  if (exit_code != 0) {
    fmt::print(stderr, "Logs and histories are in {}\n", options.output_directory.string());
  } else if (is_temporary) {
    fs::remove_all(options.output_directory);
  }
  return exit_code;
}

void add_run_options(CLI::App& command, RunArguments& arguments) {
  RunOptions& options = arguments.options;
  options.server_program = fs::read_symlink("/proc/self/exe").replace_filename("rangefs");
  command.option_defaults()->always_capture_default();
  const auto add_list = [&](const char* name, std::vector<std::string>& list, const char* help) {
    return command.add_option(name, list, help)->allow_extra_args(false)->default_str("");
  };
  command.add_option("workload", arguments.workload_path, "Workload file")->required();
  add_list("--set", arguments.overrides, "Overrides a workload key: KEY=VALUE");
  command.add_option("--scale", arguments.scale, "Multiplies the counts of processes and files")
      ->check(CLI::Range(1e-4, 100.0));
  auto* output = command.add_option("--output", options.output_directory,
                                    "Empty directory for results; default: temporary");
  auto* server = add_list("--server", options.server_addresses,
                          "Addresses of a running server or group; default: start one")
                     ->delimiter(',');
  command
      .add_option("--data-dir", options.data_directory,
                  "Keeps the server's data there, so that the next run need not populate the files")
      ->excludes(server);
  command
      .add_flag("--reuse-files", options.reuses_files,
                "Uses the files that an earlier run with this flag populated on --server")
      ->needs(server);
  command.add_option("--server-pid", options.server_pid, "Of --server, for CPU and memory figures");
  command
      .add_option("--mount", options.mount_directory, "A mount of the server; default: start one")
      ->check(CLI::ExistingDirectory);
  command.add_option("--program", options.server_program, "The rangefs program to start");
  add_list("--server-argument", options.server_arguments, "Passed to `rangefs serve`");
  add_list("--mount-argument", options.mount_arguments, "Passed to `rangefs mount`");
  command.add_option("--mount-cpus", arguments.mount_cpus,
                     "For the mount and its users; default: those of the server and clients");
  command.add_option("--tls-ca", options.tls.ca_file, "Connects with TLS, and verifies the server");
  command.add_option("--tls-certificate", options.tls.certificate_file, "The clients' certificate");
  command.add_option("--tls-key", options.tls.key_file, "The key of --tls-certificate");
  command.add_option("--clock-server", options.clock_server,
                     "HOST[:PORT] of `rangefs-load echo --listen`, which gives all parts one "
                     "clock, and delays the start until all are ready");
  auto* start_at = command.add_option("--start-at", options.start_at_unix_seconds,
                                      "Unix time at which the timed work starts");
  command.add_option("--parts", options.part_count, "Number of machines that share the run")
      ->check(CLI::Range(1, 1000))
      ->needs(output, server, start_at);
  command.add_option("--part", options.part, "Index of this machine, from 0");
  command.add_option("--ramp-seconds", options.ramp_seconds, "Spreads the starts of the processes")
      ->check(CLI::Range(0.0, 3600.0));
  command.add_option("--timeout-seconds", arguments.timeout_seconds,
                     "Limit for a stage before or after the timed work that makes no progress");
  command.add_flag("--allow-lock-loss", options.allows_lock_loss,
                   "For runs that cut clients off for longer than the lease");
  command.add_flag("--spin", options.spins_client_cpus,
                   "Keeps --client-cpus busy, so that the server does not pay for waking them");
  command.add_flag("--quiet", options.is_quiet, "Prints no progress");
}

CLI::App* add_echo_command(CLI::App& app, EchoOptions& options) {
  CLI::App* command = app.add_subcommand("echo", "Measures TCP round trips between machines");
  command->option_defaults()->always_capture_default();
  command->add_option("host", options.endpoint.host, "Of the echo server")->required();
  command->add_option("--port", options.endpoint.port, "Of the echo server")
      ->default_val(kDefaultEchoPort);
  command->add_flag("--listen", options.listens, "Runs the echo server until it is interrupted");
  command->add_option("--connections", options.connection_count, "Each has one message in flight")
      ->check(CLI::Range(1, 9000));
  command->add_option("--bytes", options.message_size, "Of a message")
      ->check(CLI::Range(size_t{1}, kMaxEchoSize));
  command
      ->add_option("--rate", options.messages_per_second,
                   "Messages a second, at random times; 0 is closed loop")
      ->check(CLI::Range(0, 10'000'000));
  command->add_option("--seconds", options.duration_seconds, "Of the measurement")
      ->check(CLI::Range(0.1, 600.0));
  return command;
}

int run_command_line(int argc, char** argv) {
  CLI::App app(
      "Load generator for rangefs and other NFSv4.1 servers. Exits with 1 if the history has a "
      "violation or a call failed, and with 2 if the run did not complete.");
  app.require_subcommand(1);
  RunArguments arguments;
  ReportOptions report_options;
  std::vector<fs::path> directories;
  CLI::App* run = app.add_subcommand("run", "Runs a workload, checks it and prints its figures");
  add_run_options(*run, arguments);
  CLI::App* report = app.add_subcommand("report", "Checks and summarizes the parts of a run");
  report->add_option("directories", directories, "The --output of each part")->required();
  report
      ->add_option("--max-clock-skew-ms", report_options.max_clock_skew_ms,
                   "Bound on the skew between machines")
      ->capture_default_str();
  for (CLI::App* command : {run, report}) {
    command->add_flag("--json", report_options.prints_json, "Prints the summary as JSON");
  }
  RooflineOptions roofline_options;
  CLI::App* roofline =
      app.add_subcommand("roofline", "Measures TCP echo, synced writes and the clock");
  roofline->option_defaults()->always_capture_default();
  roofline->add_option("--directory", roofline_options.directory, "On the disk to measure");
  roofline->add_option("--connections", roofline_options.connection_count, "Of the echo server")
      ->check(CLI::Range(1, 9000));
  for (CLI::App* command : {run, roofline}) {
    command->add_option("--server-cpus", arguments.server_cpus,
                        "For the server and mount, as in 0-7");
    command->add_option("--client-cpus", arguments.client_cpus, "For the client processes");
  }
  EchoOptions echo_options;
  CLI::App* echo = add_echo_command(app, echo_options);
  CLI11_PARSE(app, argc, argv);
  raise_descriptor_limit();
  if (*echo) {
    if (echo_options.listens) serve_echo(echo_options);
    fmt::print("{}\n", measure_echo(echo_options).dump());
    return 0;
  }
  if (*roofline) {
    roofline_options.server_cpus = parse_cpu_list(arguments.server_cpus);
    roofline_options.client_cpus = parse_cpu_list(arguments.client_cpus);
    fmt::print("{}\n", measure_roofline(roofline_options).dump(2));
    return 0;
  }
  return *run ? run_and_report(arguments, report_options) : report_run(directories, report_options);
}

}  // namespace
}  // namespace rangefs::load

int main(int argc, char** argv) try {
  return rangefs::load::run_command_line(argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "rangefs-load: %s\n", error.what());
  return 2;
}
