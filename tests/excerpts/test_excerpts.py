"""What scripts/test repeats of a failure at its end."""

from test_run.excerpts import MOST_LINES, WIDTH, excerpt, failures

NOISE = ['{"level":"warning","error":"last error: Connection refused"}'] * 100


def test_a_sanitizers_report_is_found_in_a_long_log_with_the_top_of_each_stack():
    stack = [f"    #{depth} 0x7f21 in f<{'T' * 500}>() src/calls.cc:{depth}" for depth in range(30)]
    report = ["WARNING: ThreadSanitizer: data race", "  Write", *stack, "", "  Previous write", *stack]
    lines = excerpt("\n".join([*NOISE, "a_test.cc:7: Failure", *NOISE, *report, *NOISE]))
    assert lines[0] == report[0] and "  Previous write" in lines
    assert lines[2].startswith("  #0 f<") and lines[2].endswith("src/calls.cc:0")
    assert len(lines) == MOST_LINES and max(map(len, lines)) <= WIDTH + len("...")


def test_with_no_known_complaint_the_end_is_shown():
    assert excerpt("\n".join([*NOISE, "Killed"]))[-1] == "Killed"


def test_only_the_failed_tests_of_a_report_are_shown(tmp_path):
    report = tmp_path / "unit.xml"
    report.write_text(
        """<testsuite>
        <testcase name="good"><system-out>fine</system-out></testcase>
        <testcase name="bad"><failure message=""/><system-out>why</system-out></testcase>
        </testsuite>"""
    )
    assert [(name, excerpt(output)) for name, output in failures(report)] == [("unit: bad", ["why"])]
