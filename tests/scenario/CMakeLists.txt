tenure_tests(scenario tenure_scenario)
target_compile_definitions(scenario_test PRIVATE SCENARIOS_DIR="${PROJECT_SOURCE_DIR}/scenarios")
