package io.keylane.benchmark.report;

import java.util.List;
import java.util.function.ToDoubleFunction;

/** Draws the latency percentiles of each second as SVG, on a logarithmic axis from 10 ms to 100 s. */
public final class LatencyPlot {
    private static final int LEFT = 70;
    private static final int RIGHT = 880;
    private static final int TOP = 50;
    private static final int BOTTOM = 370;
    private static final int DECADE_COUNT = 4;
    private static final int TIME_TICK_COUNT = 10;

    private final StringBuilder svg = new StringBuilder();
    private final List<Timeline.Row> rows;

    private LatencyPlot(List<Timeline.Row> rows) {
        this.rows = rows;
    }

    public static String renderSvg(String title, Timeline timeline) {
        LatencyPlot plot = new LatencyPlot(timeline.rows());
        plot.addElement(
                "<svg xmlns='http://www.w3.org/2000/svg' width='900' height='410' font-family='sans-serif' font-size='12'>");
        plot.addElement("<rect width='900' height='410' fill='white'/>");
        plot.addText(LEFT, 20, "start", "black", title);
        plot.addAxes();
        plot.addSeries(0, "other cards, p50", "#0072b2", Timeline.Row::otherP50Ms);
        plot.addSeries(1, "other cards, p99", "#d55e00", Timeline.Row::otherP99Ms);
        plot.addSeries(2, "hot card, p99", "#009e73", Timeline.Row::hotP99Ms);
        plot.addElement("</svg>");
        return plot.svg.toString();
    }

    private void addAxes() {
        for (int latencyMs : List.of(10, 100, 250, 1000, 10_000, 100_000)) {
            addElement("<path d='M%d %.1f H%d' stroke='#ccc'/>".formatted(LEFT, computeY(latencyMs), RIGHT));
            addText(LEFT - 6, computeY(latencyMs) + 4, "end", "black", latencyMs + " ms");
        }
        for (int second = 0; second < rows.size(); second += 1 + rows.size() / TIME_TICK_COUNT) {
            addText(computeX(second), BOTTOM + 20, "middle", "black", second + " s");
        }
    }

    /** A second without scores interrupts the line. */
    private void addSeries(int index, String label, String color, ToDoubleFunction<Timeline.Row> selector) {
        StringBuilder path = new StringBuilder();
        boolean isConnected = false;
        for (int second = 0; second < rows.size(); second++) {
            double latencyMs = selector.applyAsDouble(rows.get(second));
            if (!Double.isNaN(latencyMs)) {
                path.append(
                        "%s%.1f %.1f h0 ".formatted(isConnected ? "L" : "M", computeX(second), computeY(latencyMs)));
            }
            isConnected = !Double.isNaN(latencyMs);
        }
        addElement("<path d='%s' fill='none' stroke='%s' stroke-width='2' stroke-linecap='round'/>"
                .formatted(path, color));
        addText(LEFT + 140 * index, 38, "start", color, label);
    }

    private void addText(double x, double y, String anchor, String color, String text) {
        addElement("<text x='%.1f' y='%.1f' text-anchor='%s' fill='%s'>%s</text>"
                .formatted(x, y, anchor, color, text.replace("&", "&amp;").replace("<", "&lt;")));
    }

    private void addElement(String element) {
        svg.append(element).append('\n');
    }

    private double computeX(int second) {
        return LEFT + (RIGHT - LEFT) * (double) second / Math.max(1, rows.size() - 1);
    }

    private static double computeY(double latencyMs) {
        return BOTTOM - (BOTTOM - TOP) * Math.max(0, Math.min(1, (Math.log10(latencyMs) - 1) / DECADE_COUNT));
    }
}
