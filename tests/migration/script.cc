// A transcript names each command, frame and change by its kind. What is only told to observers is left out.
#include "tests/migration/script.h"

namespace baton::migration {
namespace {

std::string kind_of(const google::protobuf::Message& message) {
  return message.GetReflection()->GetOneofFieldDescriptor(message, message.GetDescriptor()->oneof_decl(0))->name();
}

std::string describe(const Action& action) {
  if (const auto* to_vm = std::get_if<action::ToVm>(&action)) return "vm " + kind_of(to_vm->command);
  if (const auto* to_peer = std::get_if<action::ToPeer>(&action)) return "peer " + kind_of(to_peer->frame);
  if (const auto* to_store = std::get_if<action::ToStore>(&action)) {
    return "store " + cluster::Change::Kind_Name(to_store->change.kind());
  }
  if (std::holds_alternative<action::ToJournal>(action)) return "journal";
  if (std::holds_alternative<action::Launch>(action)) return "launch";
  return std::holds_alternative<action::Kill>(action) ? "kill" : "";
}

}  // namespace

Script::Script(const std::string& host, bool adopted, uint64_t run)
    : facts_{.name = HostName{host},
             .run = RunNumber{run},
             .spec = parse<v1::HostSpec>("vm_slots: 1 device_models: 'a1' protocol: PROTOCOL_REUSABLE"),
             .attached = true,
             .tick = 50ms,
             .largest_device_window = 1_MiB},
      storage_(files_, {.name = host, .run = run, .adopted = {"vm"}}),
      custody_(facts_, storage_.registry(), VmName{"vm"}, adopted) {}

Transcript Script::attempt_is(const std::string& state, const std::string& more) {
  return record_is("owner: 'a' epoch: 5 attempt { number: 3 state: " + state +
                   " source_run: 1 destination: 'b' destination_run: 1 "
                   "settings { pause_budget_ms: 300 deadline_ms: 60000 } " +
                   more + "}");
}

Transcript Script::record_is(const std::string& fields) {
  auto view = parse<cluster::RecordView>("record { last_attempt: 3 spec { " + spec_ + " } " + fields + "}");
  view.set_revision(++revision_);
  view.mutable_record()->set_running_run(facts_.run.value);
  view.mutable_record()->mutable_spec()->set_backend(backend_);
  if (!disk_.empty()) view.mutable_record()->mutable_spec()->mutable_qemu()->add_disks()->set_image(disk_);
  custody_.on_view(now_, view);
  return advance();
}

Transcript Script::recovered(uint64_t epoch, const std::string& more, const std::string& record) {
  auto reply =
      parse<cluster::ChangeReply>("change { kind: RECOVER } view { record { owner: 'a' " + record + " } } " + more);
  reply.mutable_change()->set_epoch(epoch);
  reply.mutable_view()->set_revision(++revision_);
  reply.mutable_view()->mutable_record()->set_epoch(epoch + 1);
  reply.mutable_view()->mutable_record()->set_epoch_run(facts_.run.value);
  if (!disk_.empty()) *reply.mutable_view()->mutable_record()->mutable_spec() = custody_.record().spec();
  custody_.on_reply(now_, reply);
  return advance();
}

Transcript Script::appended(const std::string& fields) {
  custody_.on_appended(parse<journal::Appended>(fields), actions_);
  return advance();
}

Transcript Script::vm(const std::string& event) {
  custody_.on_vm_event(now_, parse<vm::Event>("attempt: 3 " + event), actions_);
  return advance();
}

Transcript Script::vm_exits() {
  custody_.on_vm_exit(now_, actions_);
  return advance();
}

Transcript Script::peer(const std::string& frame) {
  const auto parsed = parse<peer::Frame>("attempt: 3 " + frame);
  if (custody_.source()) custody_.source()->on_frame(now_, parsed, actions_);
  if (custody_.destination()) custody_.destination()->on_frame(parsed, /*channel=*/1, actions_);
  return advance();
}

Transcript Script::link_up(uint32_t version) {
  if (custody_.source()) custody_.source()->on_link_up(version);
  if (custody_.destination()) custody_.destination()->on_link_up(version);
  return advance();
}

Transcript Script::link_down(LinkFailure failure) {
  if (custody_.source()) custody_.source()->on_link_down(now_, "reset", failure, actions_);
  if (custody_.destination()) custody_.destination()->on_link_down(now_, "reset", failure, actions_);
  return advance();
}

Transcript Script::new_link() {
  custody_.source()->on_new_link(actions_);
  return advance();
}

Transcript Script::grant_turn(Duration queue) {
  custody_.destination()->on_turn(now_, queue, actions_);
  return advance();
}

Transcript Script::wait(Duration time) {
  now_ += time;
  return advance();
}

Transcript Script::round_lands() {
  flow_.round = custody_.source()->demand().round;
  flow_.round_sent = flow_.round_landed = true;
  return advance();
}

Transcript Script::advance() {
  now_ += 100us;
  do {
    storage_.registry().advance(now_);
    custody_.advance(now_, flow_, actions_);
  } while (storage_.answer_one());
  Transcript transcript;
  for (const Action& action : actions_.take()) {
    if (std::string line = describe(action); !line.empty()) transcript.push_back(std::move(line));
    const auto* to_store = std::get_if<action::ToStore>(&action);
    if (to_store) change_ = to_store->change;
    if (to_store && to_store->change.ending().has_failure()) ending_ = to_store->change.ending();
    if (to_store && to_store->change.ending().has_tally()) tally_ = to_store->change.ending().tally();
    if (const auto* to_vm = std::get_if<action::ToVm>(&action)) command_ = to_vm->command;
    if (const auto* to_peer = std::get_if<action::ToPeer>(&action)) frame_ = to_peer->frame;
  }
  return transcript;
}

}  // namespace baton::migration
