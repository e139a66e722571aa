// Finds the cluster, and prints views once or as they change.
#include "cli/commands/context.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>

#include <nlohmann/json.hpp>
#include <ranges>
#include <thread>

#include "base/check.h"
#include "cli/local/local_zone.h"
#include "cli/output/screen.h"
#include "settings/flags.h"

namespace baton::cli {
namespace {

// A cell's name needs no escapes. Anything but an object is left as it is.
std::string with_cell(const std::string& cell, const std::string& json) {
  if (cell.empty() || !json.starts_with('{')) return json;
  return fmt::format(R"({{"cell":"{}"{}{})", cell, json == "{}" ? "" : ",", json.substr(1));
}

}  // namespace

std::string to_json(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  std::string json;
  const auto status = google::protobuf::util::MessageToJsonString(message, &json, options);
  if (!status.ok()) throw Error(Exit::kFailed, "cannot write the answer as JSON: " + status.ToString());
  return json;
}

View with_cells(const std::string& table, const std::vector<std::string>& cells, const std::vector<std::string>& items,
                const Missing& missing) {
  const std::vector<std::string> lines = absl::StrSplit(table, '\n', absl::SkipEmpty{});
  BATON_CHECK(lines.size() == cells.size() + 1 && items.size() == cells.size());
  Table wider({"CELL", lines[0]});
  std::string json;
  for (size_t i = 0; i < cells.size(); ++i) {
    wider.add({cells[i], lines[i + 1]});
    json += (i == 0 ? "" : ",") + with_cell(cells[i], items[i]);
  }
  auto lacking = nlohmann::json::array();
  for (const auto& [cell, why] : missing) lacking.push_back({{"cell", cell}, {"reason", printable(why)}});
  return {wider.text(), fmt::format(R"({{"items":[{}],"missing_cells":{}}})", json, lacking.dump())};
}

const Cells& Context::cells() {
  if (cells_) return *cells_;
  if (!flags.zone.empty() && !flags.controllers.empty())
    throw Error(Exit::kBadInput,
                "give --zone or --controllers, not both; check $BATON_ZONE and $BATON_CONTROLLERS too");
  const bool is_local = flags.zone.empty() && flags.controllers.empty() && LocalZone::exists(flags.dir);
  const std::filesystem::path file = is_local ? LocalZone::description_in(flags.dir).string() : flags.zone;
  if (file.empty() && !flags.cells.empty()) throw Error(Exit::kBadInput, "--cell needs a zone; add --zone");
  // A rollout's command has this, and may well name its cluster in another way.
  const char* const cell = std::getenv("BATON_CELL");
  if (!file.empty() && flags.cells.empty() && cell != nullptr) flags.cells = settings::split_list(cell);
  return cells_.emplace(file.empty() ? Cells{} : read_zone(file));
}

std::vector<std::string> Context::chosen_cells() {
  std::vector<std::string> chosen;
  for (const auto& [name, cell] : cells()) {
    if (flags.cells.empty() || std::ranges::count(flags.cells, name) > 0) chosen.push_back(name);
  }
  for (const std::string& name : flags.cells) {
    if (cells().contains(name)) continue;
    throw Error(Exit::kNotFound, fmt::format("the zone has no cell named {}, but only {}", name,
                                             fmt::join(cells() | std::views::keys, ", ")));
  }
  return chosen;
}

bool Context::spans_cells() {
  return cell_.empty() && chosen_cells().size() > 1;
}

Client Context::client_for(Access access, Duration patience, const std::string& cell) const {
  if (!flags.certs.empty() || flags.insecure) access.certs = flags.certs;
  if (access.certs.empty() && !flags.insecure) {
    throw Error(Exit::kBadInput, fmt::format("{} needs --certs with your certificate's directory, or --insecure",
                                             cell.empty() ? "--controllers" : "cell " + cell));
  }
  Client client(access, patience);
  client.set_max_age(flags.max_age);
  // A token means nothing to another cell.
  if (!flags.token_file.empty()) client.set_token_file(flags.token_file + (cell.empty() ? "" : "." + cell));
  return client;
}

Zone Context::zone() {
  return zone_of(chosen_cells());
}

Zone Context::zone_of(const std::vector<std::string>& names) {
  // A --timeout that is meant for the whole of a drain must not be spent on each look at a dead cell.
  const Duration patience = std::min(flags.longest_wait.value_or(Zone::kUsualPatience), Flags{}.timeout);
  Zone zone;
  for (const std::string& name : names) zone.add(name, client_for(cells().at(name).access, patience, name));
  return zone;
}

Context Context::in_cell(const std::string& cell) {
  Context part;
  part.cells_ = cells();
  part.flags = flags;
  part.flags.cells = {cell};
  part.enter_cell();
  return part;
}

void Context::enter_cell() {
  if (!cell_.empty() || cells().empty()) return;
  if (spans_cells()) {
    const std::vector<Subject> named = subjects();
    if (named.empty()) {
      throw Error(Exit::kBadInput, fmt::format("this command is for one cell; add --cell with one of {}",
                                               fmt::join(chosen_cells(), ", ")));
    }
    Zone all = zone();
    flags.cells = {locate(all, named)};
    if (!flags.json) fmt::print(stderr, "baton: {} is in cell {}\n", printable(named[0].name), flags.cells[0]);
  }
  cell_ = chosen_cells()[0];
  const Cell& cell = cells().at(cell_);
  if (cell.local_dir.empty()) flags.controllers = cell.access.controllers;
  if (!cell.local_dir.empty()) flags.dir = cell.local_dir;
}

Client& Context::client() {
  if (client_) return *client_;
  enter_cell();
  const Access access = !cell_.empty()              ? cells().at(cell_).access
                        : flags.controllers.empty() ? LocalCluster::open(flags.dir).access()
                                                    : Access{flags.controllers};
  return client_.emplace(client_for(access, flags.timeout, cell_));
}

const std::string& Context::idempotency_key() {
  has_used_key_ = true;
  if (flags.idempotency_key.empty()) flags.idempotency_key = new_idempotency_key();
  return flags.idempotency_key;
}

v1::ChangeRequest Context::change(const std::string& name) {
  v1::ChangeRequest request;
  request.set_name(name);
  request.set_idempotency_key(idempotency_key());
  return request;
}

const std::string& Context::etag(const std::string& vm) {
  if (flags.etags.size() > 1) throw Error(Exit::kBadInput, "this command takes only one --etag");
  if (flags.etags.empty()) {
    awaits_etag_ = true;
    const std::string etag = vm.empty() ? client().first_etag() : client().first_etag_of_vm(vm);
    awaits_etag_ = false;
    flags.etags = {etag.empty() ? "none" : etag};
  }
  return flags.etags[0];
}

std::vector<std::string> Context::etags(const std::vector<std::string>& names,
                                        const std::function<std::string(Client&, const std::string&)>& read) {
  if (flags.etags.size() == names.size()) return flags.etags;
  if (!flags.etags.empty()) throw Error(Exit::kBadInput, "give one --etag for each name, in the same order");
  std::vector<std::string> etags;
  for (const std::string& name : names) {
    const std::string etag = client().without_waiting([&] { return read(client(), name); });
    etags.push_back(etag.empty() ? "none" : etag);
  }
  return flags.etags = etags;
}

std::string Context::advice_on_repeating() const {
  if (!has_used_key_) return "";
  if (awaits_etag_) return ". This command sent no change; look again before you repeat it";
  std::string advice = ". To repeat the change safely, ";
  if (!meant_by_all.empty()) advice += fmt::format("put {} in place of --all, and ", fmt::join(meant_by_all, " "));
  advice += cell_.empty() ? "add " : "add --cell " + cell_ + " ";
  for (const std::string& etag : flags.etags) advice += "--etag " + etag + " ";
  return advice + "--idempotency-key " + flags.idempotency_key;
}

void Context::limit_wait(const std::string& what) {
  const Time now = Time::clock::now();
  if (!waits_since_) waits_since_ = now;
  if (flags.longest_wait && now - *waits_since_ >= *flags.longest_wait)
    throw Error(Exit::kFailed, fmt::format("after {}, {}", to_string(*flags.longest_wait), what));
}

void Context::print(const View& view) const {
  cli::print(flags.json ? with_cell(cell_, view.json) + "\n" : view.text);
}

void Context::say(const std::string& text) const {
  if (!flags.json) cli::print(text);
}

void Context::show(const std::function<View()>& look) const {
  if (flags.watch) return follow(look);
  print(look());
}

void Context::follow(const std::function<View()>& look) const {
  constexpr Duration kLookEvery = 200ms;
  // A log needs fewer lines than an eye does frames.
  constexpr int kLooksPerLogLine = 5;
  const bool in_place = !flags.json && output_is_terminal();
  const bool quiet = flags.json && !flags.watch;
  Screen screen(in_place);
  for (int looks = 0;; ++looks, std::this_thread::sleep_for(kLookEvery)) {
    const View view = look();
    const std::string frame = flags.json ? with_cell(cell_, view.json) + "\n" : view.text;
    if (view.last) return screen.finish(frame);
    if (!quiet && (in_place || looks % kLooksPerLogLine == 0)) screen.draw(frame);
  }
}

}  // namespace baton::cli
