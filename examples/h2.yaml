# H2's serializable level permits write skew, as its manual says. This runs the bundled H2.
# Without `model`, the campaign checks what H2 promises, snapshot isolation.
name: h2
target:
  protocol: h2
isolation: serializable
model: serializable
duration: 30s
