// Makes all the calls at once, and answers after the last.
#include "host/beat/witness.h"

#include "base/ids.h"
#include "host/beat/beat_file.h"

namespace baton::host {

void Witness::read(const cluster::Beats& question) {
  if (awaited_ > 0) return;
  *answer_.mutable_asked_at() = question.asked_at();
  awaited_ = 1;
  storage_.read_newest(kBeatsFolder, 0, lifetime_.guard([this](const storage::Result& result) {
    is_writable_ = result.status != storage::Result::Status::kFailed;
    on_result();
  }));
  for (const cluster::Beat& asked : question.beats()) {
    if (!is_valid_name(asked.host())) continue;
    ++awaited_;
    const bool answers = !asked.peer_address().empty() && knock_(HostName{asked.host()}, asked.peer_address());
    auto on_file = [this, answers, host = asked.host()](const storage::Result& result) {
      if (const std::optional<BeatFile> file = BeatFile::parse(result.content)) {
        cluster::Beat& beat = *answer_.add_beats();
        beat.set_host(host);
        beat.set_run(file->run);
        beat.set_interval_ms(file->interval_ms);
        beat.set_stamp(file->stamp);
        beat.set_answers_peers(answers);
      }
      on_result();
    };
    storage_.read(BeatFile::path_of(asked.host()), lifetime_.guard(std::move(on_file)));
  }
}

void Witness::on_result() {
  if (--awaited_ > 0) return;
  if (!is_writable_) answer_.clear_beats();
  cluster::HostMessage message;
  message.mutable_beats()->Swap(&answer_);
  send_(std::move(message));
}

}  // namespace baton::host
